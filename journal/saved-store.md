# Where saved packages are kept

*Since replaced by [a segmented log](saved-segments.md). The commands here work at e160449.*

## The problem

A saved package is synced before the reply, so the disk is on the rescue's critical path. The store
had to take 2,000 writes a second with a p99 far under 20 ms, and open 900,000 records in seconds. It
also had to tell three things apart: a disk that is full (refuse, and carry on later), a write that a
crash cut short (drop it), and damage (stop).

All figures are from real files on one ext4 virtual disk, on a machine that was shared and often busy.
Each cell lists three runs, taken alternately.

## redb or fjall

Both ran behind the same group commit. fjall was in the benchmark until 68e1789; to repeat this, check
out 57d479b and add `--fjall`.

    cargo bench -p ferro-store --bench saved -- --seconds 5
    cargo bench -p ferro-store --bench saved -- --records 5000 --rate 62 --seconds 3

| | redb 5 (chosen) | fjall 3 |
|---|---|---|
| 2,000 writes/s on 900,000 records: p50, ms | 0.58, 0.44, 0.92 | 0.34, 0.37, 0.45 |
| p99, ms | 1.4, 1.3, 11.5 | 0.9, 4.7, 8.2 |
| CPU for each write, µs | 163, 139, 141 | 86, 80, 79 |
| Open and read everything, s | 1.55, 1.49, 1.56 | 0.92, 0.95, 1.20 |
| 62 writes/s (a 48th of the peak): CPU for each write, µs | 291, 263, 237 | 158, 126, 130 |

**fjall is faster, and we chose redb anyway.** Both meet the goals, so failures decided it. From reading
fjall's source, not from experiment: its recovery cuts the journal off at an entry that is out of place,
which is right for a torn write and loses packages if it is damage; a failed write poisons the
database; and there is no seam at which to inject a failure or take a write back. redb does all its
I/O through one small trait, so our tests fail every write, resize and sync of a commit in turn.

The price is about 125 µs for each lone commit: redb rewrites about ten scattered pages where fjall
appends to one. If each of 48 nodes saves 62 packages a second, that works out at 2.6 µs for each of the
network's transactions. It turned out to be 6, so [a log](saved-log.md) now stands in front of redb.

## What redb does not do by itself

- **Damage to the last commit looks like a torn write.** redb finds a bad checksum, falls back one commit
  and says nothing. Its two-phase mode would notice, at two syncs a commit. Instead we number the
  commits, and write the number to a second file after the sync and before the reply. That write is not
  synced, so it is cheap, and can only be too low. What remains: if power is lost *and* a commit of the last
  moments is damaged, that commit can be dropped without a word.
- **A commit whose sync failed is still in the kernel's cache.** The next open would find a package whose
  wallet was told `storage-failed`. So we put the old header back. If the disk refuses that too, the
  package may return after a crash, and no write can prevent it. So we read the file back, and if the write
  is there the wallet gets an error that says so, not a refusal. To hold the reply until the disk recovers
  would hang every wallet on a disk that has gone read-only, and to stop would end the relaying too.
- **A commit can fail after its sync,** while redb tidies up. It is then saved, and we say so.
- **Pages are not checked when they are read to be rewritten,** so damage could get a fresh checksum. Each
  record has its own, and each commit stores their sum.

After a failure redb must be opened again, which checks the whole file. So on a full disk, a node with
900,000 records will take about a second to refuse each group.

A real node on a 40 MB tmpfs that we filled refused 519 submissions and acknowledged 351. It
started on the full disk, and worked again as soon as there was room. After two kills it had all of the
351 and none of the 519. One bit flipped in its last package stopped it with "353 commits were
acknowledged, but only 352 are intact". `cargo test -p ferro-store saved` does the same on a simulated
disk.

## The neighbours' blocks

Every node stores each block at the same moment, so 47 neighbours write 4 GB to our disk at once. A
package's sync waits behind whatever they have queued. The cure is in the chain's store: it syncs as it
goes, so no node ever has much queued. We changed `SYNC_BYTES` for each row.

    cargo bench -p ferro-store --bench saved -- --records 5000 --rate 100 --seconds 6 --neighbours 47

| The chain syncs | A package's p99, ms | Its worst, ms | Slowest block, s |
|---|---|---|---|
| at the end of each file | 364, 516, 786 | 401, 603, 850 | 0.9, 1.1, 1.3 |
| every MiB (chosen) | 18, 22, 33 | 22, 33, 44 | 0.9, 1.6, 1.5 |
| every 256 KiB | 10, 18, 12 | 14, 31, 20 | 1.8, 2.6, 2.1 |

The first row alone would have broken the goal of 0.5 s for a rescue during a block. The last takes four
times as many syncs, which would hurt on a disk that allows few.

## A wrong guess

The commit's number sorts before all the records, while new records go at the end, so each commit
rewrites two paths through the tree. Putting it at the end should have saved a fifth of the pages. At
62 writes a second it gave 272, 276 and 222 µs against 291, 263 and 237: no difference, so it stayed.
