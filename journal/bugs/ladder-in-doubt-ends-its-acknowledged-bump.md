# ladder-in-doubt-ends-its-acknowledged-bump

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_ladder_in_doubt_does_not_end_its_acknowledged_bump`, `call_in_doubt_ends_no_later_record`
- **Tests:** none

## Known issue

An older call that got -20 ends a later one that succeeded.

## How it showed

- **Steps:** Submit a ladder of 1,000 to 4,000 sat at the gateway that is cut off. It gets -20, and is parked. At another gateway, submit a ladder of 3,000 to 300,000 sat, which adds a second fee coin. It succeeds. Heal the cut.
- **Expected:** The acknowledged ladder stays, and shows 300,000 sat two blocks before its deadline. It does so without the cut.
- **Got:** The older call is adopted, and ends the newer one as `superseded`. Its status is -5. Two blocks before the deadline, the builder has 4,000 sat.

## Cause

`adopt` adds the later records that the call did not know of to those that it ends (`crates/saved/src/calls/member/parking.rs:232`). It takes them for cheaper. But it compares the old ladder's dearest rung with the new one's cheapest. A call that reaches the leader directly is void in the same position (`crates/saved/src/calls/horizon.rs:130`). Lines are those of 5c6418f6.
