# A floor that fell, and nobody asked again

All figures are simulated. `ferro sim faults` had always run at a small share of peak traffic, where no node has many packages.

    ferro sim faults --nodes 16 --tx-per-s 3000 --seed 340000 --seeds 25

Seven of these seeds draw pools of 120,000 vbytes. At 9bfe2af two of them failed: 25 s after the last block, a saved package was missing at builders that would have taken it.
In those that we printed, the courier still held a refusal under a floor of 20 sat/vB, although the floor was by then 13.

**The cause.** A builder tells a courier when a conflict goes, but not when its floor falls. The courier finds that out by asking after each block, about 512 parcels in turn.
A node with thousands gets to each only every few blocks. That is a watchtower in a mass exit.

| Option | |
|---|---|
| Forget every refusal for the floor at each block | Not built. 15,000 waiting packages would be offered to 40 builders each minute, nearly all in vain. |
| Ask about the refused ones first | Not built. The best 512 of those would take every turn. |
| **Go by the builder's report**, which already has its floor | Chosen (d3cee21). Only parcels that pay more than that floor are offered again. |

A parcel can beat the floor and still be refused for it, if one of its chunks does not. It is then offered again with each report, within the courier's budget for waste. A builder's own node reads no reports, and so gains nothing.

## What is left

With the fix no seed shows that any more. **But three of the seven fail another check**, and one of them had passed it before: a builder lacks 1, 2 and 60 packages that a neighbour has, and that it would take. In the two that we
printed, the neighbour was a builder too, both pools were full, and the packages paid at most a sixth more than the floor. Gossip leaves what was under an earlier floor to its routine sweeps, and we think that 25 s of those do not
reach the bottom of a pool of 3,000 transactions. We did not show that, or cure it. Nothing that was timed was late.
A fallen floor is [now refilled](bugs/fallen-floor-is-not-refilled.md).

`ferro sim everything --nodes 16 --tx-per-s 3000` cannot fill pools of the default size in the minute that it allows, and failed five times of five for that alone. With `--pool-vbytes 20000000`, seeds 340101 to 340104 passed.
