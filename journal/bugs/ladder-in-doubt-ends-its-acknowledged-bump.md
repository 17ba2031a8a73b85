# ladder-in-doubt-ends-its-acknowledged-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_ladder_in_doubt_does_not_end_its_acknowledged_bump`, `call_in_doubt_ends_no_later_record`
- **Tests:** `an_adopted_call_ends_no_record_that_was_saved_after_it`

## How it showed

- **Steps:** Submit a ladder of 1,000 to 4,000 sat at the gateway that is cut off. It gets -20, and is parked. At another gateway, submit a ladder of 3,000 to 300,000 sat, which adds a second fee coin. It succeeds. Heal the cut.
- **Expected:** The acknowledged ladder stays, and shows 300,000 sat two blocks before its deadline. It does so without the cut.
- **Got:** The older call is adopted, and ends the newer one as `superseded`. Its status is -5. Two blocks before the deadline, the builder has 4,000 sat.

## Cause

`adopt` adds the later records that the call did not know of to those that it ends (`crates/saved/src/calls/member/parking.rs:232`). It takes them for cheaper. But it compares the old ladder's dearest rung with the new one's cheapest. A call that reaches the leader directly is void in the same position (`crates/saved/src/calls/horizon.rs:130`). Lines are those of 5c6418f6.

## Fix

One function, `Lateness::of`, now says whether a call would undo a later one. It rules on calls that arrive late, on those that are parked, and on those that the leader adopts. A parked call that would end a later record is dropped. The test has ladders and plain packages on both sides.

That alone broke `of_two_calls_in_doubt_the_dearer_ends_the_other`: a wallet gets -20, bumps, and gets -20 again, and the first call is then committed. So a leader remembers which records it has proposed without telling any client of success. A parked call may still end those. Any later acknowledgement makes a repeat with a new timestamp, which is not on that list.

Saving the old call beside the later record was the other choice. The group would then go on offering a payment that its wallet had replaced.

## Cost

A parked bump is dropped if the call that it replaces was in doubt too, and is committed first under another leader. Its wallet had -20, and must send it again, as before. The list has at most 16,384 entries.
