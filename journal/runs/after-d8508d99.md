# The cures after d8508d99

All of these ran on one machine of 32 cores, beside compilers, mostly at a load of 50 to 150. So no figure here is a speed. No benchmark was run, and the costs on the bugs' pages are by reasoning unless they say otherwise.

## The known bugs' cases

The 133 cases that are not of full size were played on d8508d99. 130 failed after their controls. Two that judge time passed: those of `outpoint-search-deafens-its-wallet` and `splice-makes-arming-quadratic`. That of `local-pin-silences-a-builders-own-package` passed once, and then failed four times of four.

## Three tests of d8508d99, by models

Each had about 40 minutes.

| Part | What ran | Finds of rank 1, 2 and 3 |
|---|---|---|
| Power cuts, damage and clocks, with accounts and slots | 29 histories, with about 820 faults and 226,000 calls. Its checker covered records, slots, spends, labels and accounts, and not every promise. | 5, 2, 1 |
| Connectors, examples and false blocks | 6 runs of the Electrum server with about 480 faults and blocks, and 39 kinds of odd block | 1, 5, 1 |
| The guide, certificates, backups and upgrades | 6 upgrades with 26 power cuts, 95 interrupted restores and 1,200 backups | 2, 6, 5 |

The recorded histories found one of the first eight. The rest came from reading the code behind a promise.

## Five tests of the cures, by models

Each had 10 to 25 minutes, and also reviewed the changed checks of its part.

| Part | Finds | Of which the cures had brought |
|---|--:|--:|
| [Accounts, parents and delivery](changed-checks-accounts.md) | 5 | 4 |
| [Slots and the witness](changed-checks-slots.md) | 5 | 3 |
| [Repeats and groups](changed-checks-wishes-and-groups.md) | 3 | 3 |
| [Short builders](changed-checks-builders.md) | 3 | 2 |
| [Merges, damage and firings](changed-checks-stores.md) | 8 | 2 |

The older acceptance cases passed, 74 of 74, at 1033c70c. The cures of these finds have had no such test themselves.

**What to learn:** over half of those finds were a cure that was too eager, or that met another cure. A charge refused honest calls, a doubt stopped ladders, and a wider repeat revived a side member. And [a test that was retimed](changed-checks-accounts.md) to pass had been right to fail.

## A run of CI that was given up

At a8f9b69f the load was 110 to 150, and the run had one share of the scheduler against the compilers' many. Some checks of builders also ran at a real-time priority. Eleven of the program's 352 tests failed, and the run was stopped before the simulator.
Ten of those were late or timed out. The guide's test got -5 for a payment at height 32, and a confirmed payment's record ends 24 blocks deep. At 1033c70c and a load of 20 to 50, all 353 passed.

That later run failed `twins_offer_the_same`, whose restored closes were now held, and the sweep `every_change_outlasts_damage_to_each_other_record` could not read a commit's new ticks. Both checks were mended.

## Not run

A real Core Lightning, the rig on three seeds, 12,000 simulated nodes, ten hostile benchmarks, and 5,000 power cuts.
