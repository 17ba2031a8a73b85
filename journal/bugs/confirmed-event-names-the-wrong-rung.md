# confirmed-event-names-the-wrong-rung

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_confirmed_event_names_the_rung_that_confirmed`
- **Tests:** `a_ladder_that_has_confirmed_already_is_told_of_with_that_rung`

## How it showed

- **Steps:** A ladder confirms on its second rung. Abandon it, and submit it again.
- **Expected:** `saved` and `confirmed`, with the second rung, as for a plain repeat.
- **Got:** `confirmed` with the first rung, which is in no block. Then `revived`, with no reorganization. Then `confirmed` with the second rung.

## Cause

`first_rung` does not put a confirmed rung into the record's state (`crates/saved/src/calls/draft.rs:276`). `tell_of_saving` ignores the rung that it has just found (`crates/saved/src/reconciler/events.rs:52`). Lines are those of 5c6418f6.

## Fix

`first_rung` settles the record state on the confirmed rung before the record is added.

## Cost

None.
