# late-call-undoes-a-new-deadline

- **State:** open
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of groups
- **Cases:** `late_call_does_not_undo_a_ladders_new_deadline`
- **Tests:** none

## Known issue

A delayed request overwrites it.

## How it showed

- **Steps:** Cut the gateway off. Submit a ladder with deadline 100, and get -20. Mend the link. Submit it with deadline 5, and get success. TCP then delivers the first request.
- **Expected:** Deadline 5, and the top rung at height 3.
- **Got:** The deadline is 100 again. At height 3 the builder holds 4,000 sat.

## Cause

A late call that meets a later, live copy of its own record is not void (`crates/saved/src/calls/horizon.rs:128`). It is taken for a retry whose reply was lost. It is then saved as a repeat, with its old deadline (`calls/draft.rs:189`). A parked call is ruled rightly (`calls/member/parking.rs:325`). Lines are those of 5c6418f6.
