# locked-parent-fires-anothers-armed-claim

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `an_account_cannot_fire_anothers_armed_claim_with_a_locked_parent`
- **Tests:** `a_saved_parent_that_no_fee_would_get_in_is_missing`

## How it showed

Mallory can have the node send Alice's armed claim, with any preimage in it, to the builders, although its parent cannot confirm for 1,000 blocks and Mallory can still spend that parent's coin otherwise. She arms the locked parent with a sibling that has a pooled rival. Within 3 s Alice's claim is `waiting`, and the builder has answered it with `non-BIP68-final`. It breaks "shown to no node outside the group" until its parents are pooled, confirmed or kept out only by fee (spec 5).

## Cause

`saved/src/status.rs` counts a saved transaction as kept out whenever another member of its record has a pooled rival, and does not ask whether the pool would take it at any fee. Any account's record counts. Proven by the control. Make a dry run of the parent with its ancestors. f7429a71 has no accounts.

## Fix

[The rule for parents](../present-parents.md) judges the parent itself, with its ancestors, and not the record that holds it.

## Cost

See that page.
