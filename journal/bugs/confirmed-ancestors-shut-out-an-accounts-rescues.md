# confirmed-ancestors-shut-out-an-accounts-rescues

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of honest use after [accounts were charged](../charges.md)
- **Cases:** `an_account_whose_closes_have_all_confirmed_can_send_a_rescue`
- **Tests:** none

## Known issue

An account's confirmed records are charged for up to 32 KiB of confirmed ancestors each, which it never sent, so its rescues can be refused for 144 blocks with nothing open. Abandoning confirmed records makes room.

## How it showed

An account with a quota of 1 MB sent 75 closes of about 300 bytes and 1,000 sat each, and all confirmed. Their fee coins were from a payout of 31 kB that had just confirmed. It then had 2,075,025 unpaid bytes, and 100 blocks later a rescue of 50,000 sat got `storage-failed`. With a payout that was 20 blocks old, nothing was refused. By arithmetic the default quota lasts for 1,200 such closes.

The specification lets settled records take two quotas beyond four bytes for each sat. These pay over three sats for each byte that was sent. It is a regression: d8508d99 takes all of these calls.

Ladders reach that bound too, as the rule says: 100 of 32 rungs that confirmed at 400 sat shut out an account with 256 KiB.

## Cause

A record keeps its recently confirmed ancestors against a reorganization (`saved/src/ancestors.rs`). `catalog/usages.rs` charges a settled record's whole size, and `account/charge.rs` refuses a rescue for that, whatever it pays.

## What would fix it

To pass a new record whose own fee pays for its size, or to forget the owner's deepest settled records in place of refusing. Neither was tried.
