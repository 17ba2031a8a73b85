# What a relay costs its host, outside gossip and the pool

## The problem

In [the rehearsals](rehearsals-with-faults.md) the kernel took a quarter of a host of 52 relays, and the tunnel a tenth. We expected heartbeats, timers and wake-ups to be much of that. **They are not: it is the packets of gossip and carrying, and fresh memory.**

## The count

The first two columns are real processes with 40 builders and no traffic, read from `/proc`, `ss` and the metrics for a minute. The build had no profile, and the machine was busy.
The last is a host of 52 in the storm of the rehearsal of 424, with the messages of three of its relays.

| For a relay, each second | Idle | Idle, without a courier | In the storm |
|---|--:|--:|--:|
| CPU, ms | 3.8 | 7.0 | 60 to 240 |
| Segments, both ways | 80 | 58 | 650 to 1,050 through the tunnel |
| Of those, bare acknowledgements | 40 | 29 | |
| Heartbeats received | 20 | 14 | 15 to 45 |
| Pings and their answers | 7 | 6 | 1 to 5 |
| Couriers' messages | 15 | 0 | 30 to 130 |
| Gossip's | 4 | 4 | 100 to 500 |
| Carriers' | 0 | 0 | 200 to 800, and 2,300 to 3,200 at one without a courier |
| Turns | 17 | 49 | 45 to 170 |
| Sleeps of all its threads | 18 | 59 | |
| The host's context switches, over 52 | | | 400 to 700 |
| Page faults | 0.2 | 0.3 | 40 to 360 |

By how the kernel's time rose with them, a packet costs such a host 25 to 60 µs, and a megabyte 1.5 ms. So a link's write costs the same with one offer as with a thousand.
A relay with real traffic made 540 system calls a second, of which half read its thread's clock, for 0.2% of its time.

**Fresh memory is dear there**, since free pages go back to the hypervisor. Clearing them took 5% of a calm host while the pools grew, and 18% for the seconds of a block, over half of that for the files' cache. [A shorter purge](crowded-memory.md#the-heap) made it worse.

## What was changed

Shares are of a fed relay's samples in `perf`, at 3,000 to 4,500 tx/s.

| Change | What it gains |
|---|---|
| [A message is encoded once](../crates/transport/src/encoder.rs) for all links that get it in a row, in a buffer that need not grow | Encoding and queueing were 5.3% of two relays with four followers between them. What is left was not timed. A relay with no follower gains nothing. |
| Records are opened where they were read | One copy less of most bytes received, of about six. Not timed. |
| A group's coins are [prefetched in stages](../crates/store/src/chain/index.rs), and a word of the index takes one cache miss | The store's own functions went from 4.7 to 4.2%, in five seats each of one run, with builds a few commits apart. The whole relay's time did not measurably change (17.0 µs both ways), and we had hoped for a percent or two. The word of a confirmed coin is known only after its read. |

## Signatures

**None is verified twice.** A probe on libsecp256k1's entry recorded each signature at one relay for four minutes, with three blocks, a reorganization of a full one, packages and attackers' bumps. One of 32,291 came twice: a block overtook gossip's check of it.
That relay was not starved. One that is has up to 512 packages under way when a block comes.

By reading, gossip's signatures hold up no rescue's: those have their own line and threads, and [do not wait for gossip's check of a copy](shared-hosts.md#the-decision).

Making GCC inline the field's multiplication took a signature from 41.5 to 39.9 µs. That needs flags for all C code of the build, and we left it.

## What we did not build

| Option | Why not |
|---|---|
| Fewer bare acknowledgements | Linux delays one by 40 ms at most on a short path, and a link's next write is up to 100 ms away. |
| Pings that ride with audits, after 4 s of silence | An estimated 13 packets a second, for less time to answer before a link counts as dead. |
| A relay without a courier that listens only after a rescue | 2 ms a second at one relay in five, and up to 100 ms more at each hop of a first rescue. |
| Dropping a pruned block from the cache before the next is written, so that its pages are used again | Not tried. It would spare fresh pages only from a relay's fourth block until its host's memory is full. |
