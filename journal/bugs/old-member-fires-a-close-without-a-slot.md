# old-member-fires-a-close-without-a-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's search for other forms of an unheard witness
- **Cases:** none
- **Tests:** `a_member_that_is_known_to_be_old_fires_no_close_without_a_slot`

## How it showed

A timed close without a slot was disarmed, and every member's directory was put back from before that. One member was started before the others. After 2 s it took itself for a sole survivor, and sent the close.

## Cause

Such a close fires at each member and needs no leader. A member looked at its [witness](../witness.md) only once it had caught up, which takes one.

## Fix

A member fires no close while a witness has seen an entry beyond its log, and beyond that of the member whose witness it is. That needs no leader. The close is reported as held after 5 s, and justices go on.

## Cost

A sole survivor on an old disk sends no timed close until its group is back. One on its own disk does.
