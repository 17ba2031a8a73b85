# electrum-keeps-the-fee-cap

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of clients
- **Cases:** `electrum_takes_a_small_child_that_pays_for_a_large_parent`
- **Tests:** `electrum_takes_a_small_child_that_pays_for_a_large_parent`

## How it showed

- **Steps:** Make a parent of 9,394 vB with no fee, the size of a commitment with about 210 HTLCs. Give it a child of 151 vB that brings the package to 170 sat/vB. Send them with `broadcast_package`, or one by one with `broadcast`.
- **Expected:** It is saved, as a like package is by `submitpackage PACKAGE 0`. At 150 sat/vB the Electrum server takes it too.
- **Got:** `max-fee-exceeded`, both ways. The protocol has no argument for the cap, and the server has no setting. So a child of that size can never pay over 1,510,000 sat. The only way out is a larger child.

## Cause

`crates/electrum/src/methods/broadcast.rs:72` calls the node with `[&raw]`, so `maxfeerate` has its default of 0.10 for each transaction. Lines are those of 5c6418f6.

## Fix

At first the server passed a `maxfeerate` of 0 with every broadcast, and so [caught no mistake](electrum-sends-any-fee.md). Now [the default cap](../fee-cap.md) goes by the whole package.

## Cost

None.
