# start-after-salvage-takes-minutes

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for salvage-revives-a-ladder-for-good
- **Cases:** none
- **Tests:** `a_start_after_a_salvage_reads_each_record_only_a_few_times_however_many_share_a_coin`, `a_payment_that_was_saved_and_ended_on_two_disks_stays_ended_in_any_order_and_after_a_salvage`

## How it showed

The first start after `--salvage` took 11 s with a loop of 1,500 bumps with fresh coins, and 162 s with 6,000. With 500 children of one parent it took 15 s. Meanwhile the node answered nothing and offered nothing.

## Cause

[That start](salvage-revives-a-ladder-for-good.md) asked of each live record what had ended it, and so read every later record that spends one of its coins.

## Fix

It [goes from each record to those that it ends](../../crates/saved/src/calls/salvage.rs), as the call did: by the coin that the fewest others spend. Those that spend that coin with the very same transaction are not read again.
Only a record that several calls saved, and that a bump has seen in part, is still asked what ended it.

Those three starts now take 0.2 s, 0.5 s and 0.2 s. The old way and the new ended the same records in 36,000 stores from random histories behind two gateways, with every note taken away.

## Cost

That start reads superseded records too, since they go on ending others. Live records that contest one coin, and have no rarer one, are still compared in pairs, as they were by their calls.
