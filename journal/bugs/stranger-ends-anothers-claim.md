# stranger-ends-anothers-claim

- **State:** open
- **Rank:** 1
- **Kind:** lost data, security
- **Found by:** the independent test of connectors
- **Cases:** `a_client_of_the_same_server_cannot_end_a_claim_with_an_added_coin`
- **Tests:** none

## Known issue

A channel's partner ends the victim's record, and can then cycle it out.

## How it showed

- **Steps:** A confirmed commitment has an HTLC output and an output of the partner's. The victim broadcasts its claim of the HTLC. The partner calls `broadcast_package` with the commitment and a dearer rival that spends both outputs. The node and the builder restart. A block spends the partner's output alone, so the rival is dead.
- **Expected:** The claim is `waiting`, and then returns. It does if the partner's package leaves the commitment out.
- **Got:** The claim's status is -5 from the partner's call on. The claim is valid, and nobody offers it. This is replacement cycling.

## Cause

`is_outside` (`crates/saved/src/supersede.rs:191`, used at line 110) takes the outputs of every member for the package's own. That includes a member which has confirmed, or from which the earlier record descends. So naming the commitment hides the added coin. Lines are those of 5c6418f6.
