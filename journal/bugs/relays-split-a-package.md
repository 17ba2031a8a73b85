# relays-split-a-package

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_child_crosses_relays_with_the_sibling_that_pays_for_its_conflict`

## Known issue

If a child outbids its conflict only with a relative's fee, gossip can bring that relative first, and the builders then refuse the child. Let each child pay for its own conflicts.

## Conditions

If one child of a package outbids its conflict only with the fee of a sibling or parent, gossip can bring the paying one first, and the builders then refuse the other. It takes a courier that is off, or gossip that overtakes it. Let each child pay for its own conflicts.

## Cause

Gossip carries chunks, and a replacement counts only the fees of what is new. Only [the last link to a builder](gossip-overtakes-a-parcel.md) keeps a light package together.

## Tried

Keeping such a package together on every link was built. It let a counterparty spread a cheap rival behind a paying sibling to every pool, where it used to reach only those that it was handed to.
The victim was then in no neighbour's pool to come back from, and two tests of that failed: `a_payment_that_a_package_displaces_at_the_far_end_returns`, and
`a_package_too_cheap_to_restore_comes_back_at_once_if_it_outbids_its_own_rival`. It did not cure the test either, since a relay without the conflict took the children one by one.
