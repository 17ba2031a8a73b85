# arming-in-doubt-hides-a-public-state

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `arming_in_doubt_is_not_acknowledged_once_the_old_state_is_public`
- **Tests:** none

## Known issue

If a lone node's disk fails during an arming (-20), the slot's old state can still fire, and after a restart the new one is acknowledged. Look for the old state in the pool before you revoke it.

## How it showed

State 1 of a slot was armed. The sync of state 2 failed, and the disk took no more writes, as when a file system turns read-only at an error. That call got -20. Two blocks later state 1 fired, and the builder held it. The node was started again on a sound disk, and the wallet repeated its call. That succeeded, state 1 was -5, and `/health` was 200. A wallet that revokes state 1 on that answer forfeits the channel. If the first try fails outright, the repeat gets -8.

A higher sequence is to be refused once a lower one was found due.

## Cause

A write in doubt is forgotten like one that failed (`handle_written` in `crates/saved/src/watch/changes.rs`), so `is_claiming` no longer holds the old state back. But the commit is on the disk, and has deleted the old row. The firing cannot be written. So after the start nothing tells of state 1, and `fault_in_slot` has nothing to judge.
