# settled-records-let-an-account-fill-the-disk

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_fill_the_disk_with_settled_records`
- **Tests:** `a_ladder_that_begins_with_anothers_confirmed_payment_is_charged`, `settled_records_are_charged_whether_submitted_or_armed`, `a_past_that_fees_have_paid_for_refuses_no_rescue`

## How it showed

An account with the default quota of 16 MiB, and with no coin at all, can write without limit. Each ladder begins with somebody's confirmed payment, and has 19 forged rungs of 390 kB. 60 such calls all succeeded within seconds, and left 452 MB in `saved/`, while `listaccounts` showed 0 bytes. By the specification they stay for 144 blocks, and the operator cannot end them. A full disk stops every account's calls; the case stops short of that. It breaks the accounts' quotas.

## Cause

An account's totals counted only open and ended records, and no rung is verified once one has confirmed. A ladder that is armed on a confirmed payment did the same through the armed quota.

## Fix

By [the rule for charges](../charges.md), a settled record counts for all that its confirmed fee does not pay for, at four bytes a sat. Two quotas of that refuse new records.

## Cost

An account whose large ladders all confirm on a cheap rung, or lose, is refused new ones at 32 MiB in 144 blocks by default. Its bumps still pass.
