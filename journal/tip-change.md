# What made the slowest rescues slow

## The problem

On a quiet machine, p99 rescue time was 0.24 to 0.25 s, while that of the calm periods was 0.18. Bursts
made no difference. Every rescue over 0.24 s had met a block. We had suspected syncs queued behind the
block's writes, but each node's longest turn, 110 to 220 ms, was enough to explain it. A rescue needs
its wallet's node and all eight builders, and they stall at different moments, so one block catches
about 1% of a minute's rescues.

A temporary patch timed the turn by the thread's CPU clock, for a block of 165,000 (12 real nodes, one
run, a shared machine), in ms:

| | Two builders | The busiest relay | An ordinary one |
|---|--:|--:|--:|
| The pool | 44, 83 | 78 | 74 |
| Saved packages | 0 | 109 | 48 |
| Telling gossip and the door | 65, 127 | 34 | 49 |
| Telling the courier | 0 | 21 | 2 |

## What we chose

Only the pool has to move with the tip. The other two thirds can be late, if nobody can tell (6998501).

- **"This transaction has confirmed"** only lets gossip and the door forget something. Gossip's entry
  holds a key that already names nothing. So these changes are told 1,024 to a turn, and all the rest
  before the tip moves again, which keeps each true for as long as it waits.
- **Saved packages** read an ordinary next block in slices too. Their answers used to come from each
  record's state, which may now be behind, so the fate of an open record is asked of the chain, as it
  already was after a restart. No record is offered to the pool until the block is read. Reorganizations
  are still followed at once.

We first meant to finish the reading whenever a call touched an old record. At a busy relay a fee bump
would have done that in most blocks, and that is the relay with the most to read.

The saved packages' tests, the model among them, now run with slices of one transaction. One thing can
be seen from outside: a package that a large block conflicts with may report `displaced` before
`conflicted`.

In the pool's own part, a profile showed 11 ms spent fetching each transaction's length, and 16 ms in
fresh pages and copies. We batched the first, and removed a copy of the list of changes. Neither was
timed by itself.

## What it gave

In the 48-node run of [docs/performance.md](runs/calm.md#step-by-step), the relays' median longest turn went from
136 to 180 ms to 68 to 80, and p99 to 0.181 to 0.190 s, in four runs of five. In the fifth everything was
slower, the turn took 150 ms and p99 was 0.248 s, so the margin depends on the host. Timed again later,
each alternately with the baseline, p99 was 0.186 to 0.224 s before and 0.191 to 0.197 after, and the
slowest rescue 0.31 to 0.43 s and 0.26 to 0.35.

Slicing the pool's part was not tried. Every read would have to see past transactions that are confirmed
and not yet gone, for at most 0.01 s of p99 on a quiet machine. It was [done later](prepared-tips.md), in another way.
