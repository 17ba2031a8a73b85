# confirmed-ancestors-shut-out-an-accounts-rescues

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of honest use after [accounts were charged](../charges.md)
- **Cases:** `an_account_whose_closes_have_all_confirmed_can_send_a_rescue`
- **Tests:** `confirmed_ancestors_that_it_never_sent_refuse_no_account_a_rescue`, `an_unpaid_past_refuses_no_rescue_that_pays_for_its_size_until_it_fills_three_quotas`

## How it showed

An account with a quota of 1 MB sent 75 closes of about 300 bytes and 1,000 sat each, and all confirmed. Their fee coins were from a payout of 31 kB that had just confirmed. It then had 2,075,025 unpaid bytes, and 100 blocks later a rescue of 50,000 sat got `storage-failed`. With a payout that was 20 blocks old, nothing was refused. By arithmetic the default quota lasts for 1,200 such closes.

The specification lets settled records take two quotas beyond four bytes for each sat. These pay over three sats for each byte that was sent. It is a regression: d8508d99 takes all of these calls.

Ladders reach that bound too, as the rule says: 100 of 32 rungs that confirmed at 400 sat shut out an account with 256 KiB.

## Cause

A record keeps its recently confirmed ancestors against a reorganization (`saved/src/ancestors.rs`). `catalog/usages.rs` charges a settled record's whole size, and `account/charge.rs` refuses a rescue for that, whatever it pays.

## Fix

[The past refuses only what would add to it](../charges.md#what-the-past-may-refuse), so a rescue that pays for its own size passes. And a record keeps over 2 KiB of confirmed ancestors only while its account has used under half of its quota. That holds for a firing too.

## Cost

Beyond that half, a record cannot send a large ancestor again if a reorganization undoes it while the node's chain data is lost. A ladder whose first rung does not pay for its size is still refused beside two quotas of unpaid records.
