# backup-fails-beside-a-removal

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of upgrades under load, with backups all along
- **Cases:** `backup_succeeds_while_wallets_arm_their_next_states`
- **Tests:** `backup_succeeds_while_wallets_arm_their_next_states`

## How it showed

Four wallets armed one state after another in their slots, at a lone node with a sound disk. 48 of 659 backups failed, and 63 of 769 in a second run. So did 4 of 157 beside `abandonarmed`, and 5 of 177 beside `unwatchoutpoints`. None failed beside armings that end nothing, or in a group. The manual says that any running node can be backed up, and that a backup has the records of the moment when it began.

Each failure leaves a `FILE.new` that [passes for whole](failed-backup-passes-for-whole.md), with no damage at all. One missing watch cost it 500 others. By reading, it has neither the old state of such a slot nor the new one.

## Cause

`Snapshot::of` in `crates/saved/src/snapshot.rs` joins the table's rows with a frozen index of the store. A lone node changes the table only when it hears that the write has ended (`handle_written` in `watch/changes.rs`), and the index has dropped the row by then.

## Fix

[A snapshot is taken between two commits](backup-claims-a-write-that-it-lacks.md#fix), so the table and the index agree.

## Cost

See that page.
