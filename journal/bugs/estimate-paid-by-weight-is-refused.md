# estimate-paid-by-weight-is-refused

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** CI, in the test of ldk-node's force close
- **Cases:** none
- **Tests:** `a_wallet_that_pays_the_estimate_for_its_weight_is_accepted`

## How it showed

With full pools, an unmodified ldk-node could not close its channel. The test failed once in CI, and then in 1 of 120 runs. The node had estimated 21.000 sat/vB, and refused the package that ldk-node
built on that: "a chunk pays 7786 sat for 371 vbytes, under the floor of 21.000 sat/vB". ldk-node sent the same package every 30 seconds, and was refused each time.

## Cause

An estimate could be exactly the pool's floor. LDK pays for weight, and the pool rounds each transaction up to whole vbytes. LDK also allows for signatures of the greatest length, which hid the shortfall
unless the real ones came out long.

The first guess was a builder's report from the middle of the test's filling. Four depths of filling gave the same estimate, and passed.

## Fix

An estimate above the minimum relay feerate includes 2% for rounding. The test of the force close is unchanged.

## Cost

Whoever pays the estimate while block space is scarce pays 2% more.
