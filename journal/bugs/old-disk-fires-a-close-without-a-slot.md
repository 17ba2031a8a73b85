# old-disk-fires-a-close-without-a-slot

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for a lagging leader](lagging-leader-fires-before-the-accusation.md)
- **Cases:** `first_member_to_start_on_old_disks_fires_no_revoked_close`, `resumed_group_fires_no_revoked_close_while_its_witness_is_open`
- **Tests:** none

## Known issue

A member on an old copy of its data can fire a revoked close that has no slot, if it starts before the others or its group is resumed. Arm every close in a slot, and run `--doubt` before you start an old copy.

## How it showed

The manual says that a node holds each close that is older than a loss, and that a record which spends its own `funding` is a close. State 41 was armed with `funding` and no slot, and the data directories were copied. The wallet then disarmed it and armed 42. The files beside the keys stayed current.

- All three copies were put back, and one member started first. The builder got 41 after that member's wait of 2 s.
- One copy was put back beside a member that had missed 42, and the group was resumed without the third. The builder got 41 while `/health` was 200.

With a slot, both held it. So did three members that started together.

## Cause

By the code: only `Saved::accuse` holds such a close, and a member accuses only once it has caught up and waits for nobody. A log that owes a witness stops just the slots, since `is_cleared` in `watch/waking.rs` passes any other row.

## Left to try

While its witness is open and ahead of its own disk, have a member hold its closes, with an alarm. A sole survivor whose disk is current must still fire them.
