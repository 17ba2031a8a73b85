# Why memory kept growing

*Since replaced by [one look](saved-convergence.md).*

## The problem

In the first hour at peak, two relays that each save half of the network's traffic rose by 14% in the
second half, to 1 GiB each, and we did not know why. All figures here are from real processes on a
machine that was shared and busy, and are MiB for both relays together. Each run was made once.

## Finding out

`lab/tools/soak-fast FERRO DIR 120` keeps the traffic and divides the blocks, their interval and the pools by
ten, so two hours' blocks pass in twelve minutes. Fixed costs are not divided, so it exaggerates those.

| Resident memory at block | 30 | 60 | 90 | 120 |
|---|--:|--:|--:|--:|
| As it was (`f8ee585`) | 389 | 402 | 438 | 482 |
| With the archive, below (`7782ccc`, before a rebase) | 390 | 401 | 430 | 446 |
| And `MIMALLOC_PURGE_DELAY=-1` | 396 | 420 | 437 | not run |
| And instead `MIMALLOC_ALLOW_THP=0` | 303 | 309 | 314 | 313 |

A relay under heaptrack, with the system's allocator, ended 90 blocks with no more on its heap than it had
had much earlier: about 120 MiB. Its largest items were transactions, the chain's cache, HTTP buffers and the
saved records. So nothing leaks, and the chain's indexes and redb's cache, which we had suspected, do not grow.
With `/metrics` read every minute of a real hour (at 5da9fb0; [a later one](runs/faults.md#an-hour-at-peak) is much the same), there
were four causes.

1. **Huge pages.** mimalloc asks for them, which [saves CPU](main-loop.md#the-allocator-mimalloc). The heap
   spreads over more of them as it ages, and the kernel fills in the holes that the allocator has given
   back. The second row and the last differ in nothing else. At full size this is not confirmed: the run
   without huge pages was disturbed, and at minute 50 was only 53 MiB lower.
2. **Packages that wait.** Peak is more than the blocks hold, so what a full pool evicts never confirms, and
   may not be dropped. There were 166,000 at minute 20, 209,000 at 30 and 272,000 at 59, at about 0.8 KiB each
   by arithmetic. The rate falls, as the floor closes in on the price of the next block, but not to nothing.
3. **High-water marks.** The load moves wallets between the relays every five minutes. The sum of their confirmed
   records is flat at 3.26 million, but one relay's varies from 1.3 to 2.0 million, and memory stayed at
   the highest so far. redb's file still does that, and it is most of the disk's growth.
4. **The pool's tables**, by 13 MiB a relay between minutes 37 and 52, with the pool full throughout, and then
   no more. It is probably a hash table doubling, shard by shard, to be rid of its tombstones.

## What we changed

A confirmed record cost about 150 bytes, over half of them in tables that never shrink. It now moves to an
archive ([since replaced](saved-convergence.md)): about 56 bytes for each member, packed by
block, and freed when that block's records end. Both figures are by arithmetic. A record goes back to the
shelf before anything changes it, so the rules for reorganizations, abandoning and superseding are untouched.
At full size the relays ended the hour at 1,683 MiB, against 2,037 at an older commit.

## What we did not

- **Keep waiting packages on the disk.** It was our first suspect, and we had begun to design it. On paper it
  takes off only two fifths of their cost: their index entries must stay, and so must whatever the courier
  carries. And redb cannot be read after a failed commit until it opens again, so a full disk would stop
  packages from coming back.
- **Refuse packages once too many wait.** That alone would bound memory and disk, but a watchtower must be
  able to leave 700,000 waiting, which is more than this overload makes in an hour.
- **Turn huge pages off.** A relay is short of CPU before it is short of memory. An operator who is not can
  set the variable.

The disk went the wrong way, from 2,385 to 4,230 MiB. Records now carry their
[recent ancestors](saved-packages.md#states-are-not-stored), and in this workload nearly half of all payments
spend a coin that has just confirmed. In the fast runs that alone took the files from 215 to 361 MiB at block 40.
[Sharing those copies](lineage.md) was built, and was not safe enough.

Purging the heap in pieces of 64 KiB (`MIMALLOC_ARENA_PURGE_MIN_SIZE=64`) was tried later, at bb22780, beside a fast run
without it. It ended at 403 MiB against 421, and both were level from block 60. It splits huge pages, so we left it.
That build no longer showed the first row's creep, and we do not know which change ended it.

## The load that never caught up

In one long run on a crowded machine, half of one five-minute load's calls waited over 400 s, and 44 packages
were late. We suspected the nodes. But that load went on for twenty minutes, at 650 answers a second, while the
next three used the same nodes at full rate and passed. And its own lag was a second, where theirs was 2 ms.

Each waiting call watches whether its node is running. The monitor stored "running" five times a second, and
`watch::Sender::send_replace` wakes every watcher even if nothing has changed. With 700,000 calls waiting, the generator
did little else, so a backlog from a busy moment kept itself alive. It can be made on purpose, on four cores:

    ferro net up --dir D --nodes 3 --builders 1 --block-interval 0 &
    ferro load --dir D --seconds 30 --burst-rate 300000 --no-history --mine-at-end

Once each, with the same nodes: the old generator had not finished after 150 s, and its slowest rescue read 13.7 s. The
mended one finished in 70 s with none late, its slowest 8.3 s, which was its own lag in the burst. What began the
backlog in the long run is not recorded.
