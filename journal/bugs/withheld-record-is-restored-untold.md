# withheld-record-is-restored-untold

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the promise check, in `group+strangers+gossip` 91005
- **Cases:** `member_that_is_behind_tells_that_gossip_has_restored_a_record`
- **Tests:** none

## Known issue

A member that restarts while its group has no leader can tell `waiting` for a package, and no `restored` when gossip brings it back. Its status is right.

## Cause

A status tells `waiting` itself, but leaves `restored` to the placing of the record, which such a member skips. 5c6418f6 does not have this. No cure has been tried.
