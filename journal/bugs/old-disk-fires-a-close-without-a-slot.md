# old-disk-fires-a-close-without-a-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for a lagging leader](lagging-leader-fires-before-the-accusation.md)
- **Cases:** `first_member_to_start_on_old_disks_fires_no_revoked_close`, `resumed_group_fires_no_revoked_close_while_its_witness_is_open`
- **Tests:** `a_member_that_is_known_to_be_old_fires_no_close_without_a_slot`

## How it showed

The manual says that a node holds each close that is older than a loss, and that a record which spends its own `funding` is a close. State 41 was armed with `funding` and no slot, and the data directories were copied. The wallet then disarmed it and armed 42. The files beside the keys stayed current.

- All three copies were put back, and one member started first. The builder got 41 after that member's wait of 2 s.
- One copy was put back beside a member that had missed 42, and the group was resumed without the third. The builder got 41 while `/health` was 200.

With a slot, both held it. So did three members that started together.

## Cause

Such a close fires at each member and needs no leader. A member looked at its [witness](../witness.md) only once it had caught up, which takes one.

## Fix

A member fires no close while a witness has seen an entry beyond its log, and beyond that of the member whose witness it is. That needs no leader. Once it has caught up, as in a resumed group, it goes by the runs of its log. The close is reported as held after 5 s, and justices go on.

## Cost

A sole survivor on an old disk sends no timed close until its group is back. One on its own disk does.
