# one-members-disk-revives-a-disarmed-record

- **State:** open
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `one_members_damage_revives_no_disarmed_record`, `one_members_old_disk_revives_no_disarmed_record`
- **Tests:** none

## Known issue

At all three members.

## How it showed

- **Steps:** A lone node arms a justice. It forms a group with two empty nodes. Wait for `parked: 0`. Call `abandonarmed` at the gateway. All three say -5. Save 3 MB of other packages. Stop the first member, flip a bit in an unrelated old record, and start it. Or give it its disk from before the group.
- **Expected:** -5, as when the justice was armed through the gateway.
- **Got:** `armed` at all three members, which are all healthy. The builder gets it when the parent confirms.

## Cause

The member's own rows come back. A salvage believes no single deletion (`crates/store/src/saved/salvage.rs:131`), and an old disk never had them. `is_needless` (`crates/saved/src/watch/adoption.rs:111`) drops such a row only if the log has a copy or a tombstone. `abandonarmed` leaves none if all members are up (`crates/saved/src/disarming.rs:3`). So the leader adopts the row again. This is not `unrelated-damage-revives-a-disarmed-record`, which is a lone node's, and its cure would not mend the old disk. Lines are those of 5c6418f6.
