# restore-of-an-older-backup-says-complete

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_restore_of_an_older_backup_denies_no_acknowledged_payment`
- **Tests:** `the_files_from_before_any_call_show_a_loss_and_no_restore_makes_that_good`, `a_restore_of_an_older_backup_denies_no_acknowledged_payment`

## How it showed

A node loses `saved/`, and rightly answers -28. Last night's backup is restored. The node says "Restored 1 records, 1 saved", `/health` is 200, and a payment that it acknowledged after the backup is -5 and is offered by nobody. So the one sign that wallets must submit again is taken away, by a command that can see that the backup ends before the loss. It breaks "-28 if the node may have lost it" (rpc.md), and the promise on saved packages. replication.md describes this as intended.

## Cause

`ferro packages restore` called `markcomplete` for any backup of the same store that was complete when it was taken, and a group's members did the like by a note in the log.

## Fix

No restore clears the mark, [not even one whose position matches](../witness.md). It says to call `markcomplete` once wallets have repeated their later calls.

## Cost

`/health` stays 503 after a restore, until the operator's word.
