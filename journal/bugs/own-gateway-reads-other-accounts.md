# own-gateway-reads-other-accounts

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** none
- **Tests:** `a_header_never_gains_any_access_or_any_account_s_records`, `an_account_hears_only_of_its_own_missed_deadline`

## How it showed

A gateway that has only the nodes' `wallet_auth` shows its read-only users every account's labels and missed deadlines. So that password reads what it may not. Seen once, in a browser.

## Cause

A gateway passes its caller's role on in `Ferro-Role`. A wallet may lower itself to `read-only`, which has fewer methods but sees every account. So the header widened the view, for anyone with the wallet's password, and with no gateway too.

## Fix

A wallet's password that names `read-only` gets that role's methods, and still sees only account 0. Refusing the header would have shut such a gateway's read-only users out.

## Cost

A gateway needs the operator's password for its read-only users to see every account.
