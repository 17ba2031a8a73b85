# starved-relay-stays-on-one-block

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the run of 7,404 nodes
- **Cases:** none
- **Tests:** `a_node_whose_every_timer_is_late_still_leaves_a_silent_source`, `a_node_that_is_behind_gives_more_time_to_catching_up_than_to_all_but_rescues`

## Conditions

A relay has a twentieth of a core, and thousands of its own rescues to look after. It stayed on one block for two minutes while its neighbours advanced, and so answered -28.

## Cause

1. A timer that was a second late started the wait for every request over. A node whose timers were all late never left a silent source. Its upstream easily is one, since a link sends a block's contents only behind the feed's backlog.
2. Looking after rescues is the first class of work, and left the chain a fifth of the main loop at most. Only the block could end those rescues.

## Fix

Only the time of the stall is taken off a request's age. A node that has trailed a near block for 0.5 s, or any for 30 s, gives the chain a weight of 80 for 24.

## Measured

One builder and three real relays took 3,000 tx/s and 500 closes a second with real signatures. One relay was stopped and continued so that all its threads had 0.045 core. The machine was crowded, and the builds had no LTO.
The last two columns ran side by side.

| Seconds for a block of about 145,000, of which a third was lacking | Before | Before, again | Now |
|---|--:|--:|--:|
| Its ids | 26 | 46 | 10 |
| Matching, and the rest | 20 | 59 | 10 |
| From its making to the relay's tip | 88 | over 115 | 58 |

The two changes were not timed apart. Without the closes, and with 0.04 core for each thread, blocks had taken 7 to 19 s.

**Such a relay is still too slow for its traffic.** It spent 34 s of the 58 on connecting the block, whose missing third had signatures to check. It had pooled none of the next block by then, and fetched all of it.
We had expected timeouts to have pieces fetched again and again. It fetched no more than it lacked.
