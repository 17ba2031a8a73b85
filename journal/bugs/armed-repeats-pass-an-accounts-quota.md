# armed-repeats-pass-an-accounts-quota

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_repeats_leave_room_for_anothers_arming`
- **Tests:** `a_repeated_arming_is_charged_for_what_it_adds`, `an_account_with_full_quotas_still_bumps_abandons_and_is_defended`

## How it showed

An account can fill the node's armed quota for nothing and for good, so that nobody can arm a justice. Mallory, with a quota of 1 MB, arms 50 small children of a parent that never comes, and arms each again with a witness of 390 kB. She then has 19,527,400 armed bytes, also after a restart. The node's quota of 16 MB is five times the sum of the accounts', as the manual advises, but Alice's first arming gets `storage-failed`, and `/health` is 503. The operator cannot end those records. With the defaults it takes 88,000 such pairs, whose first halves are a tenth of her quota. It breaks the accounts' quotas (operating.md).

## Cause

`saved/src/watch/draft.rs` let every repeat pass, and a repeat stores its new witness whatever its size.

## Fix

By [the rule for charges](../charges.md), a repeat is charged for the row that it would leave, less the one that is there.

## Cost

An account that holds twice its armed quota is refused a repeat that more than doubles its row.
