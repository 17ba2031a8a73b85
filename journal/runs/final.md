# The closing runs of 070efa2

The program last changed at be554db. Later commits add only tests and documents. Every run on its release build is here, each made once, and most on cores of their own.
[What the fixes cost](cost-of-the-fixes.md) has the benchmarks: the calm one passed three times, and **the hostile one failed two runs of three**.

## Faults on real processes

These had 1,300 faults, and none lost anything that was acknowledged.

| What was run | Seeds | Faults | Result |
|---|---|--:|---|
| [The promise check](promises.md): all 17 profiles, run apart from the fixes | 9501 to 9517 | 224 | 13 held. **`lost-chain`, `stacked` and `reorg` broke promises**, by three open bugs. **`mixed` reported E3**, probably by the check's mistake. |
| `cold`, `pruned` and `builders`, five more of each | 9521 to 9545 | 117 | All held. |
| `tools/campaign` | 9518, 9519, 9701 to 9710 | 259 | 11 passed. One **failed as expected**, on `rescues/outrun`. |
| [The wide test of the gateway](gateway.md), with no failure expected | 9601 to 9620 | 691 | All passed, with 75,763 replies. |
| The gateway under load | 9631 | 9 | Passed. Its slowest rescue took **1.09 s**, against a goal of 1 s. |

## The rest

| What was run | Result |
|---|---|
| 5,000 simulated power cuts, seeds 9801 to 9810 | None lost anything. |
| `ferro sim faults --nodes 16`, seeds 400000 to 404999 | All passed. |
| The same at 3,000 tx/s, seeds 340001 to 340040 | All passed. |
| Ten million steps of [the model of one node](ladders.md), from seed 0, in a test build | No promise was broken. |
| [Random histories](delivery.md): the 40 fixed seeds, and 100 new ones in each of four kinds | **One failed**: [barred-package-waits-for-a-block](../bugs/barred-package-waits-for-a-block.md). |
| Each of the nine fuzz targets, for ten minutes | No finding, in 53 million inputs. |
| Nine of [the attacks](../../tests/outside/attacks/README.md), one of them in three ways. The tenth only measures. | All were withstood. |
| `tests/outside/bugs/run`, with the upgrade from e160449 | 95 bugs were fixed, and three open ones failed as expected. |
| `readiness_cases.py` | All 13 passed, and so did the three `limit_` cases that are no open bug's. |
| [Mixed networks](mixed.md) of 33d1d67, 96c7375 and this, with the courier and without | Everything was delivered, and nobody was blamed. |
| A backup of 900,000 channels under bumps | **It did not end until the wallets were paused**: [backup-chases-the-bumps](../bugs/backup-chases-the-bumps.md). It then restored every channel. |
| `net up` with 1 builder and with 40, and a restart of each whole network | All came up unaided, within 3 s. |

## A fresh clone

The README's two commands worked, on 14 cores. `.ci/run` then passed there in 15 minutes. It passed again in 17 on 32 busy cores, beside 16 to 28 busy loops and, at first, the fuzzers and the simulator.
