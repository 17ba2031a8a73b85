# lost-log-doubles-a-pruned-ledger

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** `pruned_relay_with_damage_needs_no_second_ledger`
- **Tests:** `a_pruned_store_keeps_no_ledger_although_its_log_does_not_say_that_it_pruned`

## How it showed

A relay that kept two blocks had `chain/log` zeroed. It fetched the whole chain, and its ledger doubled for good. The ledger is most of such a relay's disk, so one without that room would never have caught up.

## Cause

[A salvage](damaged-coins-cost-every-block.md) keeps the ledger unless the store has pruned, and only the log said that it had. A relay that starts over deletes its log first, so a kill at that moment left the same state.

## Fix

The store is told whether the node is set to prune. If so, and a salvage finds no first block, it keeps neither the other blocks nor the ledger.

## Cost

A relay that is set to prune and has not yet done so fetches all its blocks again, if the first is lost along with the coins.
