# short-builder-is-left-to-fellows-that-give-nothing

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of a network that mixes d8508d99 and its successor
- **Cases:** `carried_rescues_reach_a_short_builder_among_older_ones`
- **Tests:** `a_short_builder_is_left_only_to_fellows_that_have_said_that_they_give`

## How it showed

A package must reach 95% of the builders within ten seconds. One upgraded builder of twelve had a fiftieth of its time, at 700 payments a second. A relay without a courier handed 200 closes to an upgraded carrier. After 10 s that builder lacked 200, 200 and 187 of them, in three runs. With upgraded fellows it lacked none, nor did it in two runs with d8508d99 on every node.

At 500 a second and a thirtieth of its time, single rescues by that carrier took 12 and 13 s just after such a burst. Those by a carrier of d8508d99 took half a second, as did all in a network of d8508d99 alone.

## Cause

A carrier left a short builder out whether or not its fellows gave it anything. Those of d8508d99 do not, so the rescue waited among the payments that it pulls. Upgraded fellows also drew their lots among all, so older ones took places and gave nothing. Why the retry after 6 s did not bring the closes was not traced.

## Fix

A builder's greeting says that it gives. The *givers* are those that have said so, are ready, and are not spared themselves (`delivery/src/builders.rs`). Lots are drawn among them, and nobody leaves a short builder out unless they are a third of all. So it is also not left to fellows that are down or busy.

## Cost

One bit of the greeting. With fewer givers, a short builder gets its carried copies as in d8508d99.
