# One stamp, and its ceiling

**Every call, row and firing takes its stamp from [one source](../crates/saved/src/stamps.rs), above all that its node has given or met. The highest is also kept [beside the key](../crates/daemon/src/storage/ceiling.rs).** This is stage 2 of [the ledger](ledger.md).

## The problem

A stamp rose only above those of its own kin, which took five searches: records over records, over rows, rows over rows, over records, and calls over waiting imports. A call after a loss could not rise above what was lost. So a restore looked for [the fork](forks.md) of the two histories, and rewrote the later calls' stamps, one write for each. Six bug pages are about that alone, and no ending can be derived from stamps that change.

## Where the ceiling comes from

| Option | Verdict |
|---|---|
| Sync a ceiling ten seconds ahead, and start above it | This was the plan. By reading, each restart then puts the stamps ten seconds ahead of a clock that is right. A group that restarts and then fails would outrank the first calls at its stand-in. |
| Sync the exact stamp with each write | A second sync for every call, perhaps on a slower disk. |
| Write the exact stamp with each write, and sync it whenever it has risen by ten seconds | Chosen. A kill loses nothing, and a power cut at most ten seconds. A start adds those only if the clock is behind the file. |

It costs one write of 16 bytes to the page cache for each write of the store, on the store's thread. The file has the stamp's complement too, since damage would otherwise carry off every later stamp.

## What stays

- A call takes its stamp as it arrives, so that a batch's abandonment stays before its arming. If a related record with a later stamp is saved while it waits, it takes another before it is committed. So does a parked call at its adoption. The plan had no such step.
- A member's own records, and a resumed group's lost entries, still come before that group's calls whatever their stamps.
- A row of 5c6418f6 has no stamp. It follows the related records up to the highest stamp that this run has imported, since a backup has its records first.
- The quota of ended records spared those whose stamps were within a minute of the clock. Stamps may now be ahead for good, so it also notes the highest stamp once a minute.

An import with a stamp above 2⁶² is refused. Every later call would have to follow it, and at the very top they would all tie.

## What it gives up

Two stores that have not seen each other are ordered only by their clocks. Before, a group's calls followed any other store's, and a lone node's followed a stamp that was still ahead of its clock. Four tests held those rules. They now make the later call after the import, or beside the same key, and the two for groups check both orders of the stamps.

A node that cannot write beside its key warns of it, and has the same limit after a loss.
