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
