# one-members-disk-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `one_members_damage_revives_no_disarmed_record`, `one_members_old_disk_revives_no_disarmed_record`
- **Tests:** `a_member_s_old_disk_is_not_handed_over_again`

## How it showed

A lone node armed a justice and then formed a group, where the justice was abandoned. That member came back with a flipped bit, or with its old disk. The justice was `armed` again at all three.

## Cause

The member's own rows came back, and the leader adopted whatever the log lacked. Nothing said that they had been handed over before, or removed since.

## Fix

A member drops an own row that a tombstone covers. And once every member has handed over, the log gets a row that names the member's store. After that, the store's older rows are dropped, even if their tombstones have been forgotten. Neither kind fires or shows as armed meanwhile. See [the design](../stamped-rows.md).

Ordinary records do not go by that row. An import keeps its old stamp, so it could not be told from a record that had been handed over. Their endings protect them, until the quota for ended records forgets those.

## Cost

One more entry of the log for each member that brings rows.
