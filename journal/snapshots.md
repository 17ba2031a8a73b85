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

## What we got wrong

- That rule first held while a relay was catching up too, and one that was to keep 1 MB kept 28. A relay that lacks over twelve blocks now waits for no signature.
- We took a spent output that the store knows for one that was spent after the snapshot. The comparison with a whole chain showed that this is false while the old blocks come in.
- We expected old transactions to leave a snapshot after 288 blocks. They leave only when their layer is merged, so each large layer has up to 288 blocks of them.
- A first version gave up a chain inside the arguments of a log line, which are not evaluated when logs are off.
