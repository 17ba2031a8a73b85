# arming-in-doubt-hides-a-public-state

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** a model's test of failing disks and kills, after reading the order of a lone node's writes
- **Cases:** `arming_in_doubt_is_not_acknowledged_once_the_old_state_is_public`
- **Tests:** `a_state_waits_for_its_mark_if_no_start_could_tell_that_it_has_fired`

## How it showed

State 1 of a slot was armed. The sync of state 2 failed, and the disk took no more writes, as when a file system turns read-only at an error. That call got -20. Two blocks later state 1 fired, and the builder held it. The node was started again on a sound disk, and the wallet repeated its call. That succeeded, state 1 was -5, and `/health` was 200. A wallet that revokes state 1 on that answer forfeits the channel. If the first try fails outright, the repeat gets -8.

A higher sequence is to be refused once a lower one was found due.

## Cause

A write in doubt was forgotten like one that failed, so nothing held the old state back. But the commit was on the disk, and had deleted the old row. The firing could not be written, so after the start nothing told of state 1.

## Fix

A state that a write in doubt has ended fires only once [its slot's mark](../slots.md#a-slot-that-has-shown-a-state-is-closed-for-good) is written.

## Cost

After such a write, that one close waits until the disk works again. `/health` is 503 meanwhile.
