# relays-split-a-package

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_child_crosses_relays_with_the_sibling_that_pays_for_its_conflict`

## Known issue

Gossip can split a package whose child outbids its conflicts only with a relative's fee, and builders then refuse that child. Let each child pay for its own conflicts.

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

If one child of a package outbids its conflict only with the fee of a sibling or parent, gossip can bring the paying one first, and the builders then refuse the other. It takes a courier that is off, or gossip that overtakes it. Let each child pay for its own conflicts.

## Cause

Gossip carries chunks, and a replacement counts only the fees of what is new. Only [the last link to a builder](gossip-overtakes-a-parcel.md) keeps a light package together.

## Why no fix is possible

Let child A pay well, and child B outbid a rival only with A's fee. Anyone who sees the package can hand a builder the parent and A. That is a valid package which conflicts with nothing, so promise 3 says that the builder must take it.
To take B afterwards would raise the pool's fees by less than B's relay costs, or lower them, which promise 2 forbids. The builder cannot wait for B either, since it may not exist.

We checked three ways round that.

- **Count A's fee again when B comes.** Promise 2 holds for each replacement, and this one brings no new fee. An attacker could use one A for any number of them.
- **Hold back what gossip brings, so that the whole package comes first.** A delay long enough for the slowest honest way uses up the ten seconds. And whoever can sign A, or has seen it in an earlier package, can be earlier still.
- **Have honest relays keep the package whole.** That alone is possible, but the argument needs no honest relay: promise 3 allows hostile outbound peers, and a node without a courier must show them the package. It was also tried, as below.

So the argument stands. Only the form with no attacker could be narrowed.

## Tried

Keeping such a package together on every link was built. It let a counterparty spread a cheap rival behind a paying sibling to every pool, where it used to reach only those that it was handed to.
The victim was then in no neighbour's pool to come back from, and two tests of that failed: `a_payment_that_a_package_displaces_at_the_far_end_returns`, and
`a_package_too_cheap_to_restore_comes_back_at_once_if_it_outbids_its_own_rival`. It did not cure the test either, since a relay without the conflict took the children one by one.

## Left to try

Only the form with an attacker is a limit. Honest relays could keep a package whole more often.
