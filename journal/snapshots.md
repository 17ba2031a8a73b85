# Snapshots of the coins

## The problem

A node could reach the tip only by validating every block, and the chain grows by 84 GB a day. Four mechanisms and three open bugs came of that.

- A pruned relay that had to undo a deleted block emptied itself and *started over*, on the word of peers. [One builder could cause that](bugs/unchecked-branch-empties-a-pruned-relay.md).
- A builder behind pruned relays had them fetch old blocks again, by *errands* and signed *pleas*. Those had five bugs of their own.
- [Damaged coins ended the process](bugs/damaged-chain-ends-the-process.md), with a second kind of restart for read-only disks.
- [Builders that lost the only whole chains](bugs/lost-blocks-stop-the-builders.md) could not take a relay's coins.

The ledger has a keyed hash in place of each txid, so it cannot be sent to another node. A snapshot has to be made from the blocks.

## The options

Only the last was built. The figures of the others are estimates.

| Design | Why not, or why |
|---|---|
| One sorted file, written again every so many blocks | Its cost grows with the coins. If it is written whenever the new blocks are half as long, that is about 4 µs a transaction, a new node still validates a tenth of the chain, and a relay that should keep two blocks must keep them all. |
| The same, fetched by relays | It doubles or triples their traffic. |
| Read coins straight from the snapshot, without loading them | A start would be only the download. But every lookup of an unknown txid would read each layer, for good. |
| **Layers, merged four at a time** | Every height has a snapshot, and it is mostly the one before. Each node that keeps one computes it, so there is no traffic. |

The signatures ride in the heartbeats. A flood of their own would have been 640 messages a block at each relay, and most relays need none: only builders and pruning relays keep a snapshot.

Pieces are files that their hashes name. That gave resuming, checking and mending for nothing: a job lists what is missing, and whatever went wrong is simply missing again.

## Decisions along the way

**A restart takes up the new coins.** A jump of the tip in a running node would have been a second kind of reorganization for the pool, the records and the watches. A start already copes with any change of the chain. It takes 50 ms, and ends clients' connections.

**A node that does not prune fetches the skipped blocks afterwards.** Without that, the default node would have become a pruned one, and an Electrum index or an old Lightning wallet could not use it. A second ledger, built on the side, would have been lost at every restart. So each old block
is an ordinary commit, which replaces the snapshot's records.

**A snapshot remembers spent transactions for 288 blocks.** With only the coins, a confirmed rescue whose outputs were spent looked `conflicted`. Beyond that span the chain says that it cannot tell, and the record is `unknown`. Damaged coins give the same answer.

**A pruning relay keeps the blocks above its signed snapshot,** up to 256 MiB. That is what let errands go where two builders are apart, and neither is a majority.

## What it gains and costs

An emptied relay behind 100 full blocks, by `lab/tools/catch-up`: three builders, all four nodes on three cores of a busy machine, and directories in memory. 070efa2 made the chain. The programs ran one after
another and not alternately, since the old one cannot open a directory again.

| | Ready, s | CPU, s |
|---|---|---|
| 070efa2 | 63.7, 64.8, 55.9 | 95, 94, 91 |
| A snapshot of 1.44 GB, loaded on four threads | 13.2, 13.8, 15.5 | 24, 22, 25 |
| The same, with no blocks fetched beside it | 11.8, 12.1, 10.4 | 19, 19, 16 |

The download takes 5 s of that, at the three builders' limit. On one thread, loading took 0.2 s for each of ten blocks, so 20 s is the estimate for these. In this traffic most outputs stay unspent, so the coins are a
quarter of the chain, and grow with it.

A pruning relay used 25.6 s of CPU over 20 full blocks, and its twin with `keep_snapshot = false` 18.7 s. That is 0.34 s a block, or 1.9 µs a transaction, where we had guessed 1. It grows with each digit of the height.
Their peaks were 288 and 260 MB. An upgraded builder took 54 s to make its first snapshot of the 100 blocks. The effect on a builder's rescues was not measured. The work has threads of its own, at low priority.

The old blocks came at 5 s each on that machine, against 0.6 s when they are validated, since each output is looked up in the snapshot's records. Their inputs no longer are, and that was not timed again.

## What we got wrong

- A watch on an output that a snapshot had left out reported no spend, and we first wrote that down as a limit. But a node that was away while an old channel closed would then hide the close. Such an outpoint is now listed as `forgotten`.
- The rule on keeping blocks first held while a relay was catching up too, and one that was to keep 1 MB kept 28. A relay that lacks over twelve blocks now waits for no signature.
- We took a spent output that the store knows for one that was spent after the snapshot. The comparison with a whole chain showed that this is false while the old blocks come in.
- We expected old transactions to leave a snapshot after 288 blocks. They leave only when their layer is merged, so each large layer has up to 288 blocks of them.
- A first version gave up a chain inside the arguments of a log line, which are not evaluated when logs are off.
- The wait before a snapshot was first 10 s for all, and began again with each header. That broke promise 3 after a lost chain. At 3 s, crowded relays that lacked four blocks fetched all the coins. It now depends on which is longer.

## What is left

- A node that finds its damage at a start saves nothing new and climbs no ladder until it has caught up, like any node that starts.
- A new relay with no courier, whose peers all keep every block, is offered no snapshot and validates the chain.
- A pruning relay that has validated a block could hand its sorted inputs to the snapshot, and a skipped block needs one lookup for each transaction, not each output.
- A block that no peer has can still maroon a node, since two builders that disagree sign no snapshot. So that mechanism stays.
