# restore-revives-a-state-from-before-its-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `state_that_was_given_its_slot_later_stays_ended_in_a_restore`
- **Tests:** `a_state_from_before_its_slot_stays_ended_in_a_restore_and_a_merge`, `a_close_without_a_slot_is_not_restored_beside_a_later_state_of_its_channel`

## How it showed

A timed close, state 41, is armed under f7429a71 and backed up. After the upgrade the wallet gives it a slot, as the changelog asks, and then arms 42, which ends it. An unrelated record is damaged. The wallet arms 42 again, as lightning.md asks, and the operator restores the backup, without `--merge`. Both states are now `armed`, and revoked state 41 confirms, which forfeits the channel. No clock is wrong, and the node had lost nothing of that slot. It breaks the promises on removals and slots, "they are refused from then on, in a restore too".

## Cause

A slot's mark ends only the rows that name the slot, and the backup's copy named none. A stand-in's merge left the node's copy armed beside 42 in the same way.

## Fix

A repeat that gives a row another slot or funding leaves a tombstone for that row's earlier copies (`watch/draft/former.rs`). It travels in backups, so a merge ends the other store's copy too. The copy is refused, and not held, so no release brings it back.

The first idea was the tombstone of a txid, which needs no new format. But that also ends every other row which holds the transaction, so the new one names the row.

A slot that d8508d99 gave has no such tombstone, nor has one that was given after the row was lost. So a restore also refuses a timed close without a slot, if a later call has armed another close of that funding in one. No node takes those two together.

## Cost

A new kind of row in `ferro data 4`, one for each such repeat, under the cap on tombstones. A group writes none while it has a member of d8508d99. If damage takes a close's later copy, an older backup no longer brings that close back, and its wallet must arm it again.
