# barred-package-waits-for-a-block

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a random history, on the last run of the delivery check
- **Cases:** `rescue_that_its_own_node_bars_waits_for_a_block`, `rescue_that_a_relay_bars_misses_builders_that_restart`
- **Tests:** `a_package_returns_past_relays_that_refuse_it_to_a_builder_that_has_restarted`

## Conditions

A crowded relay that has dropped a package or its rival as junk keeps that package out, even at a high feerate. With the courier off, it then waits for a block before it is sent again: if its own node keeps it out and its pin goes or the builders restart, or if the relays on the way do and the builders restart. So it misses at least one block.

## How it showed

[Seed 37005 with the courier off](../runs/delivery.md#the-last-run) failed at be554db. A package that paid 101 sat/vB was displaced by a rival. Blocks left the rival out, and the package's own node dropped it as junk.
The rival was taken back, a block came, and the builders restarted. No pool had the package 30 s later, though its node had room and a floor of 1 sat/vB. Its status said
"blocks passed over a spender of its coins, so it must pay 36136 sat while the pool is crowded".

The first case needs no fault, only a counterparty with two rivals. In the second the package is in its own node's pool, and the relay on the way has dropped it.

| Build | Both cases, after 40 s with no block | After the next block |
|---|---|---|
| 33d1d67 | missing | the first arrives in 0.05 s; the second was missing 10 s later |
| 96c7375, be554db | missing | both arrive within 0.1 s |
| be554db, courier on | delivered within 10 s, by `submitpackage` and by `sendrawtransaction` | |

## Cause

Rule 6 bars the coins of what was dropped, and a saved package is not exempt. Gossip [carries a barred package on](rescue-is-dropped-as-junk.md) only if somebody offers it.

- If its own node bars it, no pool has it to answer a builder that asks who spends a vacant coin. The node treats it as one [under its floor](waiting-package-is-pushed-only-once.md), and pushes it only after a block.
- A builder that restarts reads its neighbours' pools. If they bar the package, nothing tells its node that the builder lacks it, until a block leaves it out.

## Fix

[Carriers](../carriers.md) ignore their bars, and a node asks after its packages every four seconds, whatever its own pool says.
