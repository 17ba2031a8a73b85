# Testers

Testers who had written none of the code were each given one part, the promises and the known bugs. A find had to show on unchanged programs, repeat, and pass with its trigger left out.
Each find has its page in [bugs](../bugs/README.md). Their scripts and checkers were their own, and are not in this repository.

## At bce0f29, a release build

| Part | What was run | Finds |
|---|---|--:|
| Clients' records against the promises | [A pass of the saved check](promises.md), with 283 faults. And 29 runs against a model of §4, with 1,457 faults and 308,432 calls: 17 were clean, and two of the others were probably the checker's mistakes. | 3 |
| The core | 51 random runs, with 41,000 submissions, 1,678 reorganizations, 1,965 kills or stops and 2,350 cuts. Four runs of racing clients, with 190,000 calls. | 6 |
| Clients and connectors | Five runs through a gateway, with 388,290 requests and 125 faults. 34,601 fuzzed calls. | 10 |
| The operator's tools | 30 histories of backups and upgrades, 133 runs with a damaged chain, 125 with failing writes and power cuts, 30 with full or read-only disks, and 114 salvages. | 10 |

The random runs lost nothing that was acknowledged, but for seven of the salvages. In seven of the 29 runs a node exited on a disk that was damaged or could not be read, which breaks R5.

These were seen and not traced: one wrong `gettxout` through a gateway in 82,172 requests, three runs with gaps in the events of pruned relays, which had probably restarted themselves,
and four runs of mixed versions in which `holding` left out old builders for a confirmed package.

## On the fixes, in test builds

| Commit | Part | Finds | Of those, made by a fix |
|---|---|--:|--:|
| 4db9b62 | Backups, restores and refills | 8 | 3 |
| 4db9b62 | The gateway's reads and events | 5 | 2 |
| 9771582 | Salvage, the reserve and the dating of rungs | 5 | 3 |
| 9771582 | Large families, gossip and `addnode` | 4 | 1 |
| 9771582 | The gateway's writes, and marked records | 5 | 3 |
| 9d8c0a1 | The courier and large blocks | 3 | 2 |
| f599fc5 | The gateway's holds, uploads and events | 4 | 3 |
| f599fc5 | Starting again after damage, and salvage | 5 | 3 |
| 1149dad, a release build | The last mends, and undone chains | 2 | 1 |

Four changes were undone for what these found: [the dating of rungs by a common time](../bugs/ladder-misdates-a-block-it-cannot-check.md), [a larger budget for the fallback](../bugs/rush-under-attack-makes-payments-late.md),
[reading uploads while they wait](../bugs/trickled-uploads-hold-up-a-large-rescue.md), and [starting again after damage](../bugs/damaged-chain-ends-the-process.md).

No tester has attacked the very last change, which ranks ladders near their deadlines first again.

## Tests that were eased

- CI runs `hosts_play_the_hostile_benchmark_between_them` alone. Its assertions are the same, but no other test competes for the cores. It still failed one run of four on two busy cores.
- A builder may tell 32 links of an ending, where its test allowed 16. A gateway may have 32 nodes.
- `gateway/unseen` is still in `tools/expected-failures`, where it was not at 33d1d67. A tester counts that as an excuse in a judge.

## Leads that nobody has followed

- With 200 clients that send large batches of reads, a gateway answered -28 to between 28% and 71% of its share, and four replies were not JSON.
- A restore counts a marked record that it left out among those restored.
- A stray `*.redb` in an empty `saved` makes `--salvage` call a new store undamaged.
- A passing read error in `saved/reserve` may bring rungs back lower.
- A bump that is stamped below its ladder would defeat the order of a transfer between older nodes.
- Two salvages of 60 lost four records that looked intact. They may have been deleted copies.
