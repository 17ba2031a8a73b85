# random-ladders-pay-a-rung-too-many

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** two random searches, whose seeds were not kept
- **Cases:** `random_ladders_pay_what_is_due_at_a_lone_relay`, `random_ladders_pay_what_is_due_at_a_gateway`, `random_ladders_pay_what_is_due_among_three_builders_without_a_courier`
- **Tests:** `random_ladders_show_just_the_rung_that_their_goal_calls_for`

## How it showed

One ladder of 2,367 was a rung above a checker's bound. One of 3,300 took rung 7 where 5 would do, with three builders and no courier. In 3 sequences of 97, a lone node and a gateway showed different rungs after a second arming.

Those runs cannot be repeated, so the searches were made again. The new cases arm 100 ladders, arm them again, and give them cheats, rivals and blocks. After every round each rung must be just the one that arithmetic gives.

| Search | Seeds | Result |
|---|---|---|
| The three cases, at f7429a71 | 0 | Two fail, each with 3 ladders on the top rung where the second would do |
| The same, now | 0 to 3 | All 1,200 ladders are right |
| `one_node_keeps_its_promises` | 1,000,000 to 1,003,999 | No ladder overpays |
| `copies_of_a_ladder_climb_as_one`, and `a_ladder_pays_what_it_must_among_liars_and_faults` | 1,000,000 to 1,001,499 | No failure |
| `ladders_that_meet_pay_what_they_must_and_in_time` | 1,000,000 to 1,001,999 | Seeds 1000180 and 1001409 fail, as they do at f7429a71 |

## Cause

The failing ladder that was shown had been armed again with `blocks` of 2, on a pooled cheat, and then a block came. By reading, its heartbeat came first, which is [cut-brings-an-armed-deadline-forward](cut-brings-an-armed-deadline-forward.md) with no cut. That is a race, so two nodes can differ. It fits the third report, which cannot be proved without its seeds.

Both other seeds are the checker's, by reading their histories:

- In 1000180 a ladder waits behind another in a full cluster. A block raises that one, so the cluster's worst member is now a stranger's, of 4,500 sat. The first rung that replaces it pays 8,000. The checker allows one rung for the block, which pays 4,000. The first report may have been the same.
- In 1001409 a reorganization leaves a version 3 parent with two ladders' rungs. The top rung of one cannot replace the other's, so its first is the dearest that is acceptable. The checker excuses that only if the builder holds no rung.

The second report did not show again. [A shared rival](every-ladder-pays-for-one-rival.md) could have caused it.

## Fix

That of the deadline. Neither checker was eased.

## Cost

None.
