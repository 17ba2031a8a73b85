# The simulator

## The problem

Bump loops, orphan floods and deep reorganizations only bite with thousands of nodes. We wanted the
production node 12,000 times in one process, repeatable from a seed, on all cores, in 24 GiB.

## Decisions

**Windows, not one event queue.** No message crosses a link in under 5.5 ms, so all hosts can run
through such a window without hearing from each other. Each orders its own events by time, sender and
the sender's count, so the result does not depend on the number of threads; a test compares digests
on one thread and on three. A single queue would have been simpler and was not built: 14 s of 12,000
nodes takes about 550 CPU-seconds, which the windows spread over 6.5 of 8 cores.

**Nodes exchange decoded messages**, and are charged their encoded length. All 12,000 then share one
copy of each transaction. What is left is each node's own indexes, about 560 bytes for each pooled
transaction, and that is what forces the thinning: 24 GiB holds some 2,500 transactions in every
pool. Full traffic runs on up to about 700 nodes.

**Ticks keep a fixed rhythm.** Announcing at once after a quiet spell would have been quicker on a
quiet network, but then thinned runs would show latencies that peak traffic never sees.

**One honest peer is a property of links.** Nodes choose their own peers, so the scenario cannot hand
them seven hostile ones. Instead the engine makes every outbound link but one swallow deliveries and
pushes in both directions, while offers and blocks pass.

**The checks use none of the pool's code**: plain sets for conflicts, parents and templates, and the
pool's real total around each input for promise 2. After faults, the oracle is the node's own dry
run: it may lack a saved package, or one that a linked peer holds, only if it would refuse it.

## What it found

- After a block lowered the floor, pools went on lacking what a neighbour held: a refusal for the
  floor was remembered for two blocks. About one random fault run in 70 showed it.
- In a reorganization each node downloaded 2 to 6% of the returned transactions again. We first
  blamed saved packages being offered again, delayed those, and made it worse. The main cause was pages
  of a sweep that crossed the next block. A list of what has just confirmed took it to 0.2%.

## Where the simulator was wrong

- **Quick blocks do gossip's work.** Confirmed counts as held, so with a block every 10 s nothing that
  reaches one builder can be late. That hid two planted faults, and made gossip alone look like 8 s
  with one honest peer. Those scenarios now have a block a minute. `reorg` and `everything` need six
  blocks in a short run and still have quick ones, so their gossip figures may be flattered.
  ([Later](strict-scenarios.md), `everything` lost them.)
- **Pools were compared with the wrong node.** The first check compared each node with the next by
  number. With full pools, a relay can have room for something that none of its peers had room for.
  We first took that failure for a race and waited longer, which changed nothing. It now compares
  both ends of every link, and the ring as well when no pool is full.
- **Tips never agreed** at the end of a large run with quick blocks, because a block took longer to
  cross the network than the next took to come. The run now ends in a lull.
- Its fault runs allow 45 s for healing and time nothing, so they missed that transactions returned by
  a reorganization spread only by routine sweeps. Real processes showed that: see [bugs.md](bugs.md).
