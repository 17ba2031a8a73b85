# ladder-outbids-a-replacement-of-its-parent

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_member_that_may_have_missed_an_ending_outbids_nothing_until_it_has_a_leader`

## How it showed

A ladder's rungs spent different coins of its wallet. The wallet replaced it at another node, by spending the parent's input and a higher rung's coin. The ladder outbid that [without waiting for its gateway](cut-off-node-outbids-its-wallet.md).

## Cause

A replacement was known by any rung's key, but was looked for only among the spenders of the shown child's coins.

## Fix

It is looked for among the spenders of the parents' coins too. Whatever double-spends the shown rung spends one of those or of the child's.

## Cost

Behind a gateway, a look at a ladder asks the pool about each input of its parents.
