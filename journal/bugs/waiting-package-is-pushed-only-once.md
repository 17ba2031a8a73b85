# waiting-package-is-pushed-only-once

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `without_a_courier_a_waiting_payment_returns_before_the_next_block`

## Conditions

With the courier off, a package that is too cheap for its own node's full pool is sent once, and then only after each block. If the node has no link at that moment, sends a burst of large ones, or the builder restarts, it misses at least one block.

## How it showed

A full relay had one link, to the builder. After a cut of half a second around the call, or a restart of the builder, the package was still missing 40 s later, in 2 runs of 2 each. Of ten packages of 30 kB that were sent at once, four were. With the courier on, the cut and the burst delayed nothing.

## Cause

No pool here has it for a neighbour to fetch, so it can only be pushed. A push is dropped if there is no route or allowance, and is [repeated only after a block](waiting-records-are-not-sent-again.md).
A package that its node [bars as junk](barred-package-waits-for-a-block.md) is pushed in the same way.

## Fix

A node now sends it [through carriers](../carriers.md) until the builders have signed for it, and asks after it every four seconds.
