# Saved packages: one look, and many reasons to take it

## The problem

A review with real nodes found eleven ways in which saved packages and ladders broke their promises. A ladder missed its
deadline with an acceptable rung in hand. Another paid 60,000 sat where 600 made the block. Acknowledged packages were never
offered again, or were deleted by another client's. The pool had no such fault, and the difference was in how each was built.
The pool has one code path and a model. `Saved` had 78 methods that called each other in a circle, and each kind of news had
its own code for moving a record from one state to the next. A case that nobody had thought of left the record where it was, for good.

## What we chose

**One function decides, and it is not told why it was called.** A [look](../crates/saved/src/reconciler/mod.rs) asks the chain
for the record's fate, the ladder for its rung, and the pool to take it. Blocks, reorganizations, rivals, builders and
restarts now only say *which* records to look at. Saying too many costs time. Saying too few is the one mistake left, and a
slow pass over the waiting records makes that a delay. It counts what it finds, and the model runs with it turned off.

| Kind of bug | Cure |
|---|---|
| A record that no pool takes whole: it evicts its own member, or a reorganization gives it an ancestor of another version | After any refusal that is not for fee, each transaction is offered with its own ancestors. The old code had a list of four reasons. |
| A small record behind 33 large ones was never tried | Records that wait for room queue by size. A round asks whether the head of each queue fits, where it used to stop after 32 refusals. |
| Ladders went by the feerate of the first chunk left out, and by their own feerate when they were saved | A builder asks whether the rung is in its real template, and a relay whether it beats the going price. A ladder watches its cluster. |
| A ladder could only go up, and one rung's fate was the ladder's | It is one record, with a least rung that only rises and a shown rung that may be lower. |
| Ending a record went by what the pool had evicted | [It goes by the two records](stamps.md#what-a-record-is). |
| Witnesses that nobody had checked were saved | A confirmed member is saved as its block has it. |

## Waiting records on the disk

[We had decided against this](long-runs.md#what-we-did-not), reckoning that it saved two fifths. That was wrong because it left
the courier holding every package. It now holds the pooled ones and the best 16 MiB of the waiting, and those are the only
transactions in memory. [The watchtower](runs/watchtower.md) has the figures: its memory fell by almost half.

- **Reads are on the main loop**, one `pread` each, and at most 64 in a turn. A job for them was dropped on paper. The dry run
  that follows asks the chain's disk for coins in the same turn, so the loop would be no safer, and every call would gain a state
  in which its records may change under it.
- **The archive of confirmed records is gone.** A record keeps its tags in the index for as long as it lasts, so a reorganization
  finds it like any other. We first meant to drop a confirmed record's coins from the index, which saves about 40 bytes. But
  then a reorganization must read every such record back before it can look at the new blocks, half a million of them at worst.
- **Blocks stay in memory until their records have had a look**, since their own indexes tell which block held a conflict and what
  an undone ancestor was. Our first sketch passed hints from the reading of a block to the look. Tags can collide, so each hint
  needed checking, and looks had to wait for the reading. Now neither waits for the other.
- **A pruned node holds its blocks back** to the oldest that could revive a package. With the record alone it would not be able to
  follow the reorganization at all. Raising the least that a node may keep from 24 to 144 would have cost every relay six times
  the disk, wallets or not.

The first version saved 20,300 packages a second where the old code saved 25,200, side by side. A profile put 9% of the main loop in
asking the chain for txids that it does not have, which reads the disk each time. An unspent coin proves as much, and is usually in memory.
Another 12%, in the old code too, was waking the RPC thread once for each call of a batch. With both gone the two save equally fast
in batches. A lone call still takes 7 to 9% more CPU than it did. That is on the main loop, where the profile is flat, and other parts
of the node changed at the same time. We did not get it back.

## Copies of a ladder

A node that finds one of its own rungs in its pool, or in a builder's refusal, follows it. One builder's word is enough, because
nobody can name a rung that has not been shown. What is hard is the next block. If the other node climbed *for* that block, counting it
again puts the two a rung too high, and so on with each block.

| | |
|---|---|
| Count a block only if its timestamp is after the rung was seen | Timestamps are whole seconds from another clock, and run ahead when blocks come quickly. |
| Count it only if its header was unknown then | A rung is small, and can overtake the header. |
| Never count blocks against a rung that was followed | If the other node dies, this one lags by all that the other had climbed. |
| **Do not count one that comes within ten seconds** | Chosen, on paper. If the other node has died, about one ladder in six climbs a block later than it should. |

## What we left

- **The pool's own restoration does not use `blockers`.** It wakes a package only when the *price* at a gate has fallen, because
  strangers fill that store, and a bump loop must cost it nothing. A wait list wakes on any change, and its owner paces the retries.
- **A ladder with no courier can miss a pin.** If it climbs before the pin reaches its node, neither may replace the other, and the
  node hears no refusal. It then climbs a rung for each block. To climb for rivals that the pool has refused would let anyone raise a
  ladder to its top with a transaction that is never verified and never paid for.
- **Every open ladder below its top gets a look after each block**, waiting or not. We have not measured 900,000 of those.
