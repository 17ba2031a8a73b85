# woken-relay-raises-a-ladder-for-nothing

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of rescues on an old tip
- **Cases:** `woken_relay_outbids_no_dead_rival`, `woken_relay_raises_no_ladder_whose_goal_has_confirmed`
- **Tests:** `a_relay_that_catches_up_outbids_only_the_rivals_that_builders_have`, `a_relay_that_catches_up_counts_blocks_only_once_it_has_them_all`

## How it showed

A relay is paused through some blocks, and its one link is silent for 1.6 s after it wakes.

| What it missed | The builder then holds | With no silence |
|---|---|---|
| The first of five blocks conflicts a pooled rival of 100,000 sat. The ladder is submitted on waking. | The rung of 256,000 sat | 1,000 |
| Six blocks pass a saved ladder over, the seventh confirms its goal, and twelve more follow. | The rung of 64,000 sat | 1,000 |

Each showed in 4 runs of 4, and in none of 4 with d8508d99 or 0ac83ce4. With 2 s of silence those overpay too, in some runs. A ladder should show only the cheapest rung that will do, and nothing should raise it while its goal is confirmed.

## Cause

Since dd99d69d a relay tends its records one second after a pause, and while it is behind. Its ladders took the old pool and each tip on the way up for the present. The first was chosen by a dead rival, and the second counted the blocks before the one that had its goal. A relay that lags without a pause took the same path.

## Fix

**While a relay expects a better tip, only the builders' refusals and its deadline raise a ladder.** That is from when it wakes or falls behind, for as long as blocks are coming or most builders are three ahead (`Readiness::expects_better_tip`). Blocks are counted once it has them all.
A new ladder starts on the cheapest rung that pays the builders' price, and is saved and sent although the old pool refuses that rung. If the rival lives, the builders say so with a quote, and it climbs. A call is still acknowledged only if some rung would do on the old tip.

Going by readiness alone was tried, and failed both tests. A returning relay connects 24 blocks before it becomes unready, and a woken one is ready after 10 s with none, although it hears the builders ahead.

Undoing the climbs of dd99d69d would have left a relay that stays behind with no top rung at its deadline, and no answer to a pin.

## Cost

A live rival is outbid one round trip later. A relay that stays behind follows neither blocks nor a rising price, until a builder refuses its rung or the deadline is two blocks off.

Three climbs can still be for nothing, each within the top rung. A deadline waits only 2 s for blocks that may have its goal. A first call that replaces one of the node's own saved records pays for all its rivals in the old pool, since it ends that record. And a relay that has heard nothing for 10 s after waking acts as one that is cut off.
