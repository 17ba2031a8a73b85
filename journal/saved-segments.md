# One log for saved packages, and no table

## The problem

Saved packages were kept in [redb](saved-store.md), with [a short log](saved-log.md) in front of it. That store was
read once, at the start. Four things were now wanted of it:

- **Reads while it runs**, because waiting and settled records are to live on disk. They must work on a full disk, or a
  displaced rescue could not come back just when the operator is in trouble. After a failed commit redb can neither be read
  nor written until it is opened again, which checks the whole file: a second for each refused group.
- **Space back.** Its file only grew. redb can compact, but only with every reader and writer stopped.
- **Cheap deletions.** They had [stalled rescues](endings.md), and the cure was one more limit.
- **A damaged last commit** could vanish without a word after a power cut.

Each could have had a mechanism of its own, on top of two that already existed to work around the library.

## Options

    cargo bench -p ferro-store --bench rivals      # at d027868; removed in c8f426a

200,000 records of about 650 bytes, on real files and a busy machine, three runs (raw: `070efa2:results/saved-store.txt`). The
libraries were called directly. The log's commits include handing the write to its thread and back, which a node would add
to the others too.

| | Segmented log (chosen) | redb 5 | fjall 3 | SQLite, WAL |
|---|---|---|---|---|
| CPU of a lone commit, µs | 104, 76, 80 | 132, 160, 124 | 48, 48, 42 | 55, 46, 59 |
| CPU of a read, µs | 1.5, 2.3, 2.1 | 7.4, 10.3, 7.4 | 4.3, 5.7, 6.0 | 3.1, 3.4, 3.5 |
| Deleting nine tenths, 900 to a commit: the slowest commit, ms | 4, 5, 4 | 4, 4, 4 | 1, 2, 3 | 53, 13, 16 |
| MB before that, and 5 s after | 137, **20** | 149, 149 | 137, 142 | 152, **23** |
| Of 20 flipped bits, one in each commit: records lost or wrong with no error | **0** | 1 | **0** | 20 |

SQLite gives space back, but takes any damage in its log for the end of the log. fjall came closest, and better than we had
guessed from reading it: it refused every flipped bit in a record. We did not flip its framing. But it gave nothing back
in that time, since it compacts when later writes call for it, and our older objection stands: a failed write poisons it, and
there is no seam at which to fail a write or take one back.

We prefer libraries, and here chose our own code. The part that is hard to get right, a log that survives failed writes
and torn ones, was already ours and already tested. What the table added was a way to find a record and to reuse space.
An index in memory does the first. Records end roughly in the order in which they came, so the second is to copy the few
live records out of the oldest file and delete it. The table, the shim under it, the handing over, the limit on deletions
and one of the two notes are gone. redb is still linked, to upgrade old directories.

## What it costs

    cargo bench -p ferro-store --bench saved -- --seconds 5
    cargo bench -p ferro-store --bench saved -- --records 5000 --rate 62 --seconds 3

Real files, e160449 and cb70a37 in turn, on a busy machine:

| | Log and table | Segmented log |
|---|---|---|
| 2,000 writes/s on 900,000 records: p99, ms | 4.0, 3.4, 2.4 | 1.0, 0.8, 0.8 |
| The slowest, ms | 24, 8.8, 6.5 | 10, 16, 5.4 |
| CPU for each, µs | 59, 62, 54 | 49, 50, 55 |
| Open and read everything, s | 1.27, 1.51, 1.41 | 1.30, 1.20, 1.12 |
| 62 writes/s: CPU for each, µs | 95, 114, 121 | 111, 125, 103 |

We expected lone commits to get cheaper, and they did not: they were already one page and one sync. The index takes about
40 bytes of memory for each record, by our reckoning of the tree's nodes, where the table took a fixed 4 MiB. The files may
hold a quarter more than the live records, plus 4 MiB and the file being cleaned.

## Telling damage from a torn write

An entry is only ever written over zeros that have been synced, and a disk writes a sector whole or not at all. So a crash
can leave nothing but *blank sectors* in it. Its head says how many of its sectors were blank as written, since a stranger's
transaction can hold any number of zeros. An entry that fails its checksum with no more blank sectors than that was written
whole, and the node refuses to start. That needs no second sync and no note.

A missing file is noticed too. Each is named by where the one before it ends, each entry says which is the oldest that is
still needed, and the note is synced whenever a new one is begun.

**What is left**, exactly. Acknowledged writes vanish silently only if both of these happen:

1. The note of the log's end does not cover them. It is written after each commit and synced a second later, so that
   takes a power cut within that second, or damage to the note itself.
2. The damage turns whole sectors into zeros: one of the first lost entry, and the head of every entry after it. That is
   byte for byte what a write that never happened leaves, so no reader could tell.

Nor can a store tell that it was replaced, note and all, by an older copy of itself. In the other direction, a disk that
tears *inside* a sector when the power fails will be reported as damaged.

`cargo test -p ferro-store saved` fails every write, sync, rename and removal in turn, cleaning included, and then kills the
process or cuts the power.
