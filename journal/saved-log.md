# A log in front of the saved packages

*Since replaced by [a segmented log](saved-segments.md). The commands here work at e160449.*

## The problem

In the 48-node run of [docs/performance.md](runs/calm.md), the thread that saves packages took
1.16 to 1.29 s of a relay's 6.3 to 7.0: 6 µs for each of the network's transactions, where
[saved-store.md](saved-store.md) had reckoned on under half of that. Most relays get a call only every
20 ms or more, so nearly every commit is a lone one, and redb rewrites about ten pages for it.

## Options

| | |
|---|---|
| Let `sendrawtransaction` wait some milliseconds for company | Not built. It helps only the few busy relays, and a client that sends one payment after another would pay the whole wait each time. It was [built later](payments-together.md), with that client let through. |
| fjall | Half the cost, but it was turned down for how it fails, and that has not changed. |
| A log of our own, which redb takes over in batches | Chosen (7fce32f). |

The log is 256 KiB, written out in full when it is made, so a commit is one page and one sync with no
change of size. When it is full, its entries and the new group become one commit of the table.

## What had to stay true

- **No moment with two copies, or none.** An entry's checksum covers the number of the table's last
  commit. The commit that takes the entries over changes that number, so nothing needs erasing.
- **A torn write is dropped, and damage stops the node.** Only one entry is ever under way, so a good
  entry after a bad one proves damage. For the last entry there is an unsynced note, like the table's,
  with the same gap: power lost *and* that entry damaged.
- **Old bytes must not pass for new.** The file is used again without being cleared, and strangers choose
  much of what is in a transaction. So each log has a secret that is part of every checksum.
- **A failed commit of the table closes the log** until one succeeds. If that commit could not be taken
  back and turned up after a crash, it would void entries that had been acknowledged since.

The tests fail every write and sync of both files in turn, and then kill the process or cut the power.
A full disk now shows later, because the log's room is already there. Data directories from before
the log do not open.

## What it gave

    cargo bench -p ferro-store --bench saved -- --records 5000 --rate RATE --seconds 3

Real files, the two builds in turn, on a shared machine with a load of about 60. That is why the first
row is so much dearer than it was in the other journal.

| | Without the log | With it |
|---|---|---|
| 62 writes/s: CPU for each, µs | 682, 655, 707 | 263, 247, 246 |
| p99, ms | 9.1, 30.2, 5.4 | 8.1, 4.6, 4.8 |
| 2,000 writes/s: CPU for each, µs | 157, 168, 197 | 72, 72, 91 |
| p99, ms | 11.2, 10.0, 8.4 | 11.6, 91.5, 8.2 |

We do not know what caused the 91 ms; others were writing to that disk. In the 48-node run on a quiet
machine the thread fell to 0.47 to 0.53 s, which saves 3.6 µs a transaction. Most of what is left is
the kernel putting it to sleep and waking it.

The whole process showed less. [Timed against the baseline](runs/calm.md#step-by-step), the step
that has the log took a relay's mean from 0.69 of the baseline's CPU to 0.67, which is within the noise.
The busiest relay fell by a tenth.
