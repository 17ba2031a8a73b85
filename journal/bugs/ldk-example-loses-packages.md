# ldk-example-loses-packages

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_package_in_doubt_does_not_hold_back_the_next`, `the_fee_cap_is_off`, `a_wallet_is_not_told_to_outbid_its_own_bump`, `a_child_is_kept_while_its_parent_is_in_doubt`, `the_glue_sends_everything_through_a_gateway_that_has_too_few_nodes`

## How it showed

Behind a gateway with too few nodes up, the example sent its first package for ever, and never a later bump or penalty. A large
commitment at 300 sat/vB was refused with `max-fee-exceeded`, and dropped.

## Cause

`flush` stopped at the first error, and did not pass the `0` that turns off the fee cap. `step` did not even reach it after a failed read.

## Fix

Every flush tries every package, and keeps those without a clear answer. That brings two cases which one at a time did not have. An old
package is dropped once its bump stands, or its refusal would make the wallet outbid itself. A child that is refused is kept while its
parent is in doubt. `step` reports a failed read only after it has flushed.

## Cost

`flush` no longer returns an error, and logs it. During an outage each flush makes one call for each package.
