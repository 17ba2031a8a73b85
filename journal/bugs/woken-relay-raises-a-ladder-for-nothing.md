# woken-relay-raises-a-ladder-for-nothing

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of rescues on an old tip
- **Cases:** `woken_relay_outbids_no_dead_rival`, `woken_relay_raises_no_ladder_whose_goal_has_confirmed`
- **Tests:** none

## Known issue

A relay that needs over a second to catch up after a pause can raise a ladder for nothing: against a rival that a missed block has ended, or after its goal has confirmed. It pays no more than the top rung.

## How it showed

A relay is paused through some blocks, and its one link is silent for 1.6 s after it wakes.

| What it missed | The builder then holds | With no silence |
|---|---|---|
| The first of five blocks conflicts a pooled rival of 100,000 sat. The ladder is submitted on waking. | The rung of 256,000 sat | 1,000 |
| Six blocks pass a saved ladder over, the seventh confirms its goal, and twelve more follow. | The rung of 64,000 sat | 1,000 |

Each showed in 4 runs of 4, and in none of 4 with d8508d99 or 0ac83ce4. With 2 s of silence those overpay too, in some runs. A ladder should show only the cheapest rung that will do, and nothing should raise it while its goal is confirmed.

## Cause

By reading, since dd99d69d `Node::tends_records` holds one second after a pause, and throughout `State::Behind`. The first ladder is chosen by the old pool. The second is reconciled at each tip on the way up, although the link is back and the later blocks are coming. Only a top rung waits for blocks that the node lacks. A relay that lags without a pause takes the same path, but none was tried.

## Left to try

While an unready relay is getting better blocks, count no block as passing a ladder over until it has them all. Show a new ladder's first acceptable rung to the builders before outbidding a rival that only the old pool vouches for. Deadlines need not wait for either.
