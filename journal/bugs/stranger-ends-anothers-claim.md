# stranger-ends-anothers-claim

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, security
- **Found by:** the independent test of connectors
- **Cases:** `a_client_of_the_same_server_cannot_end_a_claim_with_an_added_coin`
- **Tests:** `naming_a_parent_hides_no_added_coin`, `a_client_of_the_same_server_cannot_end_a_claim_with_an_added_coin`

## How it showed

- **Steps:** A confirmed commitment has an HTLC output and an output of the partner's. The victim broadcasts its claim of the HTLC. The partner calls `broadcast_package` with the commitment and a dearer rival that spends both outputs. The node and the builder restart. A block spends the partner's output alone, so the rival is dead.
- **Expected:** The claim is `waiting`, and then returns. It does if the partner's package leaves the commitment out.
- **Got:** The claim's status is -5 from the partner's call on. The claim is valid, and nobody offers it. This is replacement cycling.

## Cause

A bump that adds a coin must not end a record, since it can be cycled out through that coin. But the rule took the outputs of every member for the bump's own, even those of a parent that the record shares. So naming the commitment hid the added coin. The one-node model had the same mistake.

## Fix

Only the outputs of the bump's new transactions are its own. The rule is in one place, so this also covers a wallet's bump or ladder, an unconfirmed parent, and a funder who names the funding transaction.

## Cost

A bump that sweeps another output of the parent now leaves the older record `waiting`, as a bump with a new fee coin always did.
