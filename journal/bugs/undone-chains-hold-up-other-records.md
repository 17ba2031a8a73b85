# undone-chains-hold-up-other-records

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_cheap_payment_does_not_wait_for_the_looks_at_an_undone_chain_of_change`

## How it showed

Sixty wallets each spent their own change once a second, and a reorganization undid six blocks. After each block from then on, a ladder's next rung and any cheaper payment took 15 to 90 s to reach the builders.

## Cause

Each record of a chain takes in all its undone ancestors, so a block wakes them all. A look at one took 3 ms, and nearly all were in vain. Due records were served by feerate alone, so every cheaper one came after them.

## Fix

A record with more unconfirmed transactions or inputs than a package can have is *bulky*, and stands in a line of its own (`saved/bulky.rs`). When one is found, its kin are put there too, without a look. That line takes turns with the other records. It serves its oldest record as well as its best, because the oldest of a chain is the first that a block lets in. Two quadratic steps of a look are now nearly linear.

Skipping a record whose parent waits in another was rejected. The queue decides only the order of looks, and so it cannot lose one.

## Cost

A bulky record waits for up to 256 other looks at each turn, however well it pays, unless its deadline is near. The vain looks are still made, so the node is busy for a while after each block until the chains have confirmed. In the run above, both now took 0.9 s. A chain that was neither the best nor among the oldest [still waited](young-undone-chain-waits.md). Records that are not bulky are still served by feerate alone, and each chain has 64 of those. With 200 wallets and three blocks, an unoptimized build took 6.6 s, and 11.6 s while tests shared its three cores. A release build had taken 24.5 s.
