# late-call-undoes-a-new-deadline

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of groups
- **Cases:** `late_call_does_not_undo_a_ladders_new_deadline`
- **Tests:** `a_late_call_leaves_a_ladder_its_later_deadline`

## How it showed

- **Steps:** Cut the gateway off. Submit a ladder with deadline 100, and get -20. Mend the link. Submit it with deadline 5, and get success. TCP then delivers the first request.
- **Expected:** Deadline 5, and the top rung at height 3.
- **Got:** The deadline is 100 again. At height 3 the builder holds 4,000 sat.

## Cause

A late call that meets a later, live copy of its own record is not void (`crates/saved/src/calls/horizon.rs:128`). It is taken for a retry whose reply was lost. It is then saved as a repeat, with its old deadline (`calls/draft.rs:189`). A parked call is ruled rightly (`calls/member/parking.rs:325`). Lines are those of 5c6418f6.

## Fix

A call that meets a later copy of its own record is void if it would move that copy's deadline. [The same function](ladder-in-doubt-ends-its-acknowledged-bump.md) rules on parked calls. The test has earlier and later deadlines, at a lone node, a leader and a member that parks.

Answering success from the later copy would be wrong. A new call through a gateway that is one commit behind looks just the same, and its deadline would be acknowledged and dropped. A void makes that gateway send it again, while a call that nobody waits for is over.

## Cost

One more round trip if two gateways change a deadline within about 50 ms. If an earlier try of that call may have landed, it gets -20. Both are by reasoning.
