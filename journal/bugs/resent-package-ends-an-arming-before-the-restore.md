# resent-package-ends-an-arming-before-the-restore

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_justice_that_was_armed_after_a_loss_outlasts_a_resent_payment`
- **Tests:** none

## Known issue

Between a loss and its restore, a package that is sent again can end a new arming for good. Arm again after the restore.

## How it showed

A node loses its disk. The wallet arms a ladder, and sends an earlier package again, as wallets do after a loss. The restore then shows that to be a repeat, but the ladder stays -5, and `/health` is 200. Without the loss the same calls leave it `armed`. It breaks "the calls made since still count", and the promise on repeats.

## Cause

The repeat passes for a first call and deletes the row. `revived` brings back only records (saved/src/calls/revival.rs). That is by reading. It is what repeat-after-a-loss-ends-a-restored-bump leaves. While the store is incomplete, keep a superseded row as an ended record, so that the same code can revive it. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
