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

While stamps are ahead of the clock they only count calls, and a stand-in would count on from the backup behind the node that made it. That [lost a justice](bugs/one-fast-stamp-outranks-another-stores-later-calls.md). So the calls after an import that is ahead of the clock begin ten minutes above it. Stamps that keep pace with the clock at an offset would cure that too, but would never come back to it.

An import with a stamp above 2⁶² is refused. Every later call would have to follow it, and at the very top they would all tie.

## A backup that is ahead

This section and the next describe d8508d99. [Merges now go by no clock](merges.md).

A new machine that has seen neither the ceiling nor the backup has only its clock, so [the backup ended its later calls](bugs/one-fast-stamp-outranks-another-stores-later-calls.md). These were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Raise a stamp only above its kin again | A fast fact that the node has forgotten would outrank later calls once a backup brings it back. |
| Take the time from the builders | A builder's wrong clock would then misorder two nodes whose own are right. |
| Date the import lower | Its node keeps the high stamps, and wins the next merge. |
| Distrust a stamp that is ahead of the clock | A restore after that time has come believes it. |
| Stamps that tell their time, by an era or a known lead | Every merge would have to convert them, for good. |
| Repeat the later calls above the backup | Copies with higher stamps take their places, so the node needs only imports. It is a listing and a loop in `ferro packages restore`, and runs only for such a backup. |

The repeats go latest first, so a restore that is cut short leaves their order, and the next goes on from there. Each row goes by itself, so a million would take minutes.

## When a call was made

Those repeats knew only when the backup was taken, so [a node whose own stamps were ahead still ended a stand-in's later calls](bugs/fast-node-outranks-a-new-stores-merge.md). These were weighed by reading too.

| Option | Verdict |
|---|---|
| Refuse every merge once a clock has been wrong | It loses nothing, but the operator is left to guess where the node could know. |
| Raise all of the backup's calls | It undoes the node's truly later ones, and so can bring back a revoked state. |
| A time beside each stamp | Eight bytes in every row and log entry, for a rare fault. |
| A timeline behind the ceiling | Chosen. While stamps are ahead, each rise of the ceiling notes its span of stamps and of time. At most 64 are kept, and neighbours are joined. With a right clock it is empty and costs nothing. |

If either store has a timeline, a restore reads both stores' calls and pairs those that disagree about a transaction, a coin, a channel or a watch. It raises one side's later calls, and checks every pair against the stamps that would result. If one is wrong, or its times overlap, it imports nothing and lists the subjects. Wallets then say again what they want, and `--settled` lets the stamps decide.

A call that was made while the clock was fast has no known time, since a clock that has gone back may as well be slow now. So a dispute about it is always refused.

What is left: the repeats keep no time, so [a second merge](bugs/second-merge-drops-a-later-arming.md) is often refused. The timeline goes with the key's folder, and a member that catches up dates calls by when it applied them. A call is still dated by a wrong clock if that was not put right while the stamp was ahead. `importpackage` by itself goes by stamps.

## What it gives up

Two stores that have not seen each other are ordered only by their clocks. Before, a group's calls followed any other store's, and a lone node's followed a stamp that was still ahead of its clock. Four tests held those rules. They now make the later call after the import, or beside the same key, and the two for groups check both orders of the stamps.

A node that cannot write beside its key warns of it, and has the same limit after a loss.

## Checks and cost

The 126 black-box cases of the pages on restores, arming, parking and remainders passed, and so did a group's upgrade from f7429a71 and 60 seeds each of `ferro sim group` and `ferro sim tower`. Two cases that need the program of 070efa2 were not run.

Builds of the development profile, from before and after this change, took turns on four cores of a busy machine. `ferro bench-saved --packages 120000 --rate 1000 --seconds 10` ran six times for each, and `ferro bench-watch --channels 90000 --armed 200000 --cheats 500 --blocks 1 --block-interval 6 --rate 200` three times, with seeds from 7811 on. These are the ranges.

| | Before | After |
|---|--:|--:|
| Packages saved a second | 8,800 to 12,000 | 8,400 to 12,400 |
| CPU for a single call, µs | 474 to 512 | 418 to 528 |
| Peak memory, MiB | 388 to 405 | 382 to 404 |
| CPU of a start, s | 0.77 to 0.92 | 0.93 to 0.99 |
| Records armed a second | 14,000 to 17,500 | 17,700 to 18,600 |
| Bytes for each | 47 to 55 | 52 to 53 |
| A killed member lists spends, s | 0.6 to 1.0 | 0.4 to 0.6 |

A start took more CPU in all six pairs, by 2% to 21%. It does one more comparison for each record, which cannot explain that, and the cause was not found. Neither benchmark was run at its full size, or on a release build.
