# restore-takes-a-watchtower-for-empty

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of backups
- **Cases:** `restore_into_a_tower_needs_merge`
- **Tests:** none

## Known issue

It revives abandoned records without `--merge`.

## How it showed

- **Steps:** Restore a backup of armed records to a new node. Call `abandonarmed` for one, and arm another. Run the restore again, without `--merge`. Expected: it fails, as it does if the node has one pooled package. Got: "Restored 2 records, 2 saved", with no warning, and the abandoned record is `armed` again.
