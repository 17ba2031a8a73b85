# restored-abandoned-copy-ends-a-later-arming

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `restore_keeps_an_arming_of_what_was_abandoned_before_the_loss`
- **Tests:** none

## Known issue

If the clock was fast before a loss, a restore can end a justice that was abandoned then and has been armed again since. Arm it once more.

## How it showed

With 60 s of skew, the justice was unknown after the restore, and no builder got it. **5c6418f6 passes this case.**

## Cause

By reading, a backup now holds abandoned records that had fired. `what_is_left` in `calls/firing.rs` compares such a copy by its fast stamp, which `predate` does not lower. No cure has been tried.
