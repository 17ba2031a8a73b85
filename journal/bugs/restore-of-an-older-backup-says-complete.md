# restore-of-an-older-backup-says-complete

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_restore_of_an_older_backup_denies_no_acknowledged_payment`
- **Tests:** none

## Known issue

Restoring an old backup marks a node complete, so it denies what it acknowledged later. Have wallets send everything again.

## How it showed

A node loses `saved/`, and rightly answers -28. Last night's backup is restored. The node says "Restored 1 records, 1 saved", `/health` is 200, and a payment that it acknowledged after the backup is -5 and is offered by nobody. So the one sign that wallets must submit again is taken away, by a command that can see that the backup ends before the loss. It breaks "-28 if the node may have lost it" (rpc.md), and the promise on saved packages. replication.md describes this as intended.

## Cause

`restore` calls `markcomplete` for any backup of the same store that was complete when it was taken (ferro/src/packages/restore.rs). That is by reading. Clear the mark only if the backup's position reaches the one at which the loss was found, and otherwise print the advice that is already there. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
