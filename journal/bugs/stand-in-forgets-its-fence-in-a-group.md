# stand-in-forgets-its-fence-in-a-group

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's review of held closes
- **Cases:** none
- **Tests:** `a_stand_in_that_forms_a_group_still_takes_no_new_state`

## How it showed

A lone node took another store's backup, and so refused new states until `markcomplete`. It then formed a group, which acknowledged state 2 while the other store could still fire state 1.

## Cause

The refusal is noted in the row that says which closes are held. A hand-over passed that on for each close, and then dropped the row. The model of slots never demands that refusal, and so missed it.

## Fix

The hand-over begins by asking the leader for the same refusal, unless the log has had that row.

## Cost

A `markcomplete` during the hand-over may have to be repeated. The refusal begins one round trip after that member has caught up, and not before.
