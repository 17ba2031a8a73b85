# short-builder-is-left-to-fellows-that-give-nothing

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of a network that mixes d8508d99 and its successor
- **Cases:** `carried_rescues_reach_a_short_builder_among_older_ones`
- **Tests:** none

## Known issue

While most builders run d8508d99, an upgraded builder that is short of time can get carried rescues after more than ten seconds. Upgrade the builders before the relays.

## How it showed

A package must reach 95% of the builders within ten seconds. One upgraded builder of twelve had a fiftieth of its time, at 700 payments a second. A relay without a courier handed 200 closes to an upgraded carrier. After 10 s that builder lacked 200, 200 and 187 of them, in three runs. With upgraded fellows it lacked none, nor did it in two runs with d8508d99 on every node.

At 500 a second and a thirtieth of its time, single rescues by that carrier took 12 and 13 s just after such a burst. Those by a carrier of d8508d99 took half a second, as did all in a network of d8508d99 alone.

## Cause

By the code: a carrier leaves a short builder out whether or not its fellows give it anything (`left_to_fellows` in `delivery/src/carrier.rs`). Those of d8508d99 do not, so the rescue waits among the payments that it pulls. [The fix's cost](saturated-builder-does-not-recover.md#cost) counts on the retry after 6 s. Why that did not bring them was not traced.
