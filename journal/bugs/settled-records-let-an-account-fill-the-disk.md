# settled-records-let-an-account-fill-the-disk

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_fill_the_disk_with_settled_records`
- **Tests:** none

## Known issue

An account can fill the disk with ladders whose first rung has confirmed.

## How it showed

An account with the default quota of 16 MiB, and with no coin at all, can write without limit. Each ladder begins with somebody's confirmed payment, and has 19 forged rungs of 390 kB. 60 such calls all succeeded within seconds, and left 452 MB in `saved/`, while `listaccounts` showed 0 bytes. By the specification they stay for 144 blocks, and the operator cannot end them. A full disk stops every account's calls; the case stops short of that. It breaks the accounts' quotas.

## Cause

`saved/src/calls/quota.rs` and `saved/src/catalog/usages.rs` count only open and ended records, and `saved/src/calls/draft.rs` verifies no rung once one has confirmed. Proven by the totals. Strangers have a bound for this (`allow_unpaid`), and accounts need one too. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
