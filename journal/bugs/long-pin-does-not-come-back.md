# long-pin-does-not-come-back

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_climbs_over_a_pin_of_64_transactions`

## How it showed

A ladder at a node without a courier stayed under a pin that filled a cluster, at nodes several links away.

## Cause

A rival came back disguised as a package, which left room for 62 transactions.

## Fix

Peers of revision 2 have a message for up to 192. [A heavy pin](large-pin-does-not-come-back.md) remains.

## Cost

One more message, and up to three times the work of judging a rival, within the same allowance of bytes. An older node on the way still stops a long one.
