# full-relay-shows-an-evicted-sibling

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `an_evicted_sibling_leaves_a_full_relays_histories`
- **Tests:** `an_evicted_sibling_is_hidden_until_its_parent_confirms`, `an_index_is_told_when_a_sibling_hides_a_child_and_when_that_ends`

## How it showed

A child of a version 3 transaction evicted its sibling at the builder. A full relay's histories and `getrawtransaction` went on showing both.

## Cause

[The view of waiting records](../full-relays.md) weighed only double-spends against each other.

## Fix

While their parent is unconfirmed, waiting siblings are ranked as double-spends are. One that the builders refuse is also hidden by a pooled sibling.

A pooled transaction is always shown, as at any relay that has not taken its replacement. So both are shown if the evicted one is pooled and the other waits. To hide the one that the builders hold would have its wallet spend its coins again.

## Cost

While an index follows the node, a change to a version 3 transaction has the waiting records of its parents read.
