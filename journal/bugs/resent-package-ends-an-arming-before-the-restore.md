# resent-package-ends-an-arming-before-the-restore

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_justice_that_was_armed_after_a_loss_outlasts_a_resent_payment`
- **Tests:** `a_package_that_is_sent_again_before_the_restore_ends_no_arming`

## How it showed

A node loses its disk. The wallet arms a ladder, and sends an earlier package again, as wallets do after a loss. The restore then shows that to be a repeat, but the ladder stays -5, and `/health` is 200. Without the loss the same calls leave it `armed`. It breaks "the calls made since still count", and the promise on repeats.

## Cause

The repeat passed for a first call, and the row that it superseded was deleted. A restore revives only records. It is what [repeat-after-a-loss-ends-a-restored-bump](repeat-after-a-loss-ends-a-restored-bump.md) left. f7429a71 does it too.

## Fix

While the store is incomplete, [a row stays](../damage.md#a-superseded-row-waits-for-the-restore) if a submission has superseded any of it. It does not fire unless the restore shows that call to be a repeat.

## Cost

Such a row takes its quota until `markcomplete`, and its event waits as long. If the record that superseded it is abandoned and forgotten before that, the row counts again.
