# bump-in-doubt-takes-half-effect

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a trial of failovers under load, once, and then a model review of adoption
- **Cases:** `a_ladder_is_not_open_beside_a_bump_that_was_in_doubt`
- **Tests:** `a_ladder_is_not_open_beside_a_bump_that_was_in_doubt`, `of_two_calls_in_doubt_the_dearer_ends_the_other`

## How it showed

A ladder was once listed as open beside its own bump, and no output was kept. The case makes that happen every time. It pauses both followers, and sends a ladder
and then a bump that beats every rung. Each gets -20. Once the followers are back and nothing is parked, a sure listing has the ladder `waiting` and the bump `pooled`.
No order of those two calls gives that on one node.

## Cause

Neither call was committed when the other began, so they have the same `after`. The ladder was in the leader's log, and is committed first. The parked bump
[meets a later record](../../crates/saved/src/calls/member/parking.rs), which it may not end. The leader leaves it to its router for 1.5 s, but that has given up, so it is adopted
and ends nothing.

A bump that pays less than the ladder's top rung is dropped instead, as if it had come first.

## Fix

An adopted call ends every record that it outbids, as it would if it had reached one node late. A member that already has such a record voids the call instead of parking it, so its router sends it again with a higher `after`, and only while the wallet waits.
The leader no longer puts an adoption off. 

The first cure spared a record whose call had a higher `after`, taking it for newer. But a router that is one commit behind, or has just restarted, has a lower one: a stricter check of linearizability failed 3 of 36 real runs, and 5 of 2,450 simulated ones.
