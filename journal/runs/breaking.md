# Half an hour against each redesign, and the closing fuzzing and attacks

[Earlier trials](../odd-messages.md#trials-on-real-processes) gave each redesign only 4 to 14 minutes. These were scripted by a model that wrote none of the node. They ran side by side on three cores of a crowded machine,
with two to eight nodes each, no link delays and little traffic. So they look for wrong answers and stalls, and their times say nothing of a large network. Only the scripts that show a bug were kept, as cases.

## The trials

Minutes are by the clock, and runs that overlapped count once. About the first 30 were on a release build of c6894f14, and the rest on debug builds up to 0c507efe or on the release build of 639adf65.

| Part | Minutes | What was tried | What happened |
|---|--:|---|---|
| Scheduler and reading ahead | 51 | 202 floods of 17 kinds in all four lanes, from dialled peers, paying strangers and free ones | The slowest rescue took 0.24 s, and the slowest block 0.25 s. No victim passed 150 MiB. |
| Carriers and receipts | 58 | 3,681 rescues, under pins, cycling, kills, pauses and cuts | None was late. The slowest notice of a loss took 6.7 s. |
| Askers | 1.4 | A carrier takes over a node's notices or replays them. Strangers fill the builder's table. | A lost rescue was back within 0.8 s, against 0.1 with no attacker. |
| Batched delivery | 32 | 579,156 closes in herds of up to 1,200, under such faults. 18,298 offers in strangers' batches. | Each herd arrived within 8.1 s of its fault's end, and each offer got one answer. |
| Gossip and repair | 32 | 3,110 rounds of pools that had drifted apart | They agreed within 2 s. |
| Previews | 35 | 2,405 signed invalid blocks of 19 kinds, mostly of pooled transactions, and 357 valid ones. Previews lied about ids, sizes and prices. | No invalid block became a tip, and every valid one did. The next honest block took up to 6.2 s. |
| Snapshots and damaged chains | 72 | Over 2,200 wipes, kills, full disks, damaged files and reorganizations. Floods of requests from up to 4,000 links. | No wrong coin or spend, and no lost record. Three bugs, below. Five times a relay was about a minute behind, [as before](../bugs/damaged-pieces-are-found-one-at-a-time.md). |
| The group's log | 30 | 23,794 ladders and their bumps, through two gateways, under 1,134 faults | No wrong listing, and no lost record. |
| Watching and arming | 59 | About 3,800 faults and 2,100 reorganizations, alone and in groups of three and five | No spend was missed, and no record failed to fire. One wrong answer, below. |

They found four bugs:

- [A leader that is cut off revives a disarmed record](../bugs/cut-off-leader-revives-a-disarmed-record.md), which is now fixed. Builds from before [the first fix](../bugs/late-member-revives-a-disarmed-record.md) also showed that earlier bug.
- [An old offer keeps a relay on an undone branch](../bugs/old-offer-keeps-a-relay-on-an-undone-branch.md). Its run had passed. It showed only as a count of 4,328 fetches, where 30 were usual.
- [A deleted ledger needs a restart](../bugs/deleted-ledger-needs-a-restart.md). Two runs ended with a relay stuck on a missing file.
- [Empty requests slow a snapshot](../bugs/empty-requests-slow-a-snapshot.md).

**One exit is not traced.** A relay in one flood's network ended by itself, apparently at its start, and its log was not kept. Neither a repeat nor the later floods showed that again.

Some runs proved nothing. In three, scripted peers named no tip, so the builder never started. In two, the scripted carrier spoiled compact requests. One sender had no gossip peer and so got no blocks.
Five more times such a sender showed no receipts after a restart. In the three that we looked into, it was not ready and said so.

## Fuzzing 639adf65

Three targets are new: `electrum`, `backups` and `group_entries`. `network` now sends batches too. No target reads the JSON lines around a backup's records.

**The builder behind `rpc` did not become ready**, because nobody told it that its network was new. So calls that need a ready node stopped at the same error, and the target passed. It now waits for readiness.

The machine was busy, so `fuzz/run` was run three times to give each target ten minutes of CPU. It began from the inputs of 40 CPU-minutes on an earlier commit, which had found nothing.

| Target | Inputs | Edges | CPU, s | Findings |
|---|--:|--:|--:|--:|
| `backups` | 57,090 | 35,061 | 655 | 0 |
| `block` | 953,860 | 1,291 | 646 | 0 |
| `chain_store` | 60,783 | 4,788 | 680 | 0 |
| `cost` | 23,427 | 10,394 | 725 | 0 |
| `electrum` | 100,187 | 16,477 | 687 | 0 |
| `group_entries` | 15,312 | 12,960 | 601 | 1 |
| `group_log` | 10,722,536 | 730 | 622 | 0 |
| `linearizer` | 6,283,922 | 355 | 638 | 0 |
| `network` | 23,992 | 38,640 | 611 | 0 |
| `oddities` | 50,183 | 38,134 | 605 | 0 |
| `rpc` | 61,720 | 24,523 | 695 | 2 |
| `saved_store` | 258,105 | 1,285 | 623 | 0 |
| `snapshot` | 306,758 | 1,707 | 692 | 0 |
| `transaction` | 18,727,707 | 1,580 | 682 | 0 |
| `watches` | 46,667 | 36,450 | 616 | 0 |
| `wire` | 20,395,408 | 2,310 | 650 | 0 |

- `group_entries`: a watched row with serial 0 in a log entry stops a member, by an overflow in `saved/src/watch/table.rs`. Only a member that lies can send one, and [members are trusted](../../docs/security.md#what-is-trusted). It was fixed afterwards, and the later fixes were neither fuzzed nor attacked. Some input also took that process to 1.9 GiB, which is not traced.
- `rpc`: two inputs passed the limit of 20 s on starved cores. Replayed, they took 1.2 and 0.7 s.

## The hostile peers against 639adf65

Each script of [`tests/outside/attacks`](../../tests/outside/attacks/README.md) ran once with the courier and once without. The nine that give a verdict were withstood both times.

| Script | The slowest rescue with the courier; without, s | The victim's peak, MiB |
|---|--:|--:|
| `flight_jam.py` | 0.02; 0.02 | 32 |
| `door_signatures.py` | 0.02; 0.03 | 156 |
| `door_quotes.py` | 0.02; 0.02 | 45 |
| `twin_signatures.py` | 0.03; 0.04 | 84 |
| `push_clog.py` | 0.02; 0.02 | 40 |
| `empty_records.py` | 0.03; 0.03 | 34 |
| `courier_memory.py` | 0.02; 0.02 | 199 |
| `rpc_slots.py` | 0.01; 0.02 | 61 |
| `split_flush.py` | confirmed in the first block | |

`split_relay.py` only measures. 39.5 MB still cross every relay for 36,750 sat, as [they did at first](first-attacks.md).
