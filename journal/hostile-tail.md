# The tail of the hostile benchmark

Before the first full block, `ferro bench --hostile` is within the goals or near them. Afterwards rescues by gossip take 2 to 8 s, and some ordinary
transactions take over 10 s. **We found where the time goes, and did not cure it.** [A later entry](being-behind.md) goes on from here.

We made four full runs of real nodes on 32 cores, with temporary probes: each builder's time for every slow package, the nodes' metrics four times a
second, and the wall and CPU time of every long job. The probes add load, and the host was not equally quiet. Their summaries (`070efa2:results/hostile/tail.txt`) are kept.

## What we saw

- **The machine runs out of cores.** 48 nodes share 24, and every block reaches them all at once. For about 6 s around the first block, and for the 20 s in
  which six more are made, a builder's main loop is busy all the time, while in many seconds its whole process gets 20 to 50% of a core. Jobs take three to five times their CPU time.
- **The late builders are the two that are attacked.** In the `reorg` class the six others mostly have a rescue in under a second, and the flooded and the
  jammed builder in 2 to 5 s. With eight builders, 95% is all of them. These two fall behind while the six blocks are made, before the reorganization, and are still
  catching up 10 s after it. The late ordinary transactions that we listed were late at the flooded builder.
- **A node that is behind downloads more.** Its requests time out by the thousand each second, and half or more of the bodies that it gets are second copies.
- No one kind of input fills the main loop then. Reading links comes first, the intake second, and announcements third.

## Wrong guesses

We suspected that returned transactions are announced ahead of fresh ones, and that they raise the floors. They are not announced at all, the floors that we
sampled stayed under 3 sat/vB, and the delay starts before anything returns. We suspect that the 3 to 4% of ordinary traffic that the builders lack at the end is the flooded builder's
backlog, but did not check.

## What we tried

| | Host's wait for cores, s | Worst p99: courier | gossip | `sendrawtransaction` | Ordinary late | Delivered |
|---|--:|--:|--:|--:|--:|--:|
| 3f23300 | 54 | 0.76 | never | 5.9 | 17 of 862 | 97.6% |
| Longer waits, and second copies dropped early | 86 | 1.66 | 4.8 | 7.9 | 8 of 837 | 99.3% |
| The same | 45 | 0.85 | 3.4 | 5.3 | 8 of 779 | 97.0% |
| The same, with `--set job_niceness=10` | 9 | 0.84 | 3.3 | 4.1 | 0 of 774 | 99.6% |

**Longer waits** (ad32e7b) let an offer wait up to 2 s more for other peers while its own peer's answers were slow. No other peer can claim that time, which was
the objection in [short of CPU](short-of-cpu.md). But many second copies still came, and we could not tell the result from the noise. It loosened the tracker's
bound, so we removed it. Dropping a second copy before the intake stayed: it is less work, though we did not measure it alone.

**Lower priority for jobs** gave the first run that passed every gate. But it also had the quietest host, and quiet runs without it have had as good a p99. One run
does not justify a default that delays blocks on a busy machine.

## What to try next

Give the attacked builders cores of their own, as real builders have, to learn how much of the tail is the node's. Time `job_niceness` alternately on a quiet host.
And find why a builder that has its core back gains only a few thousand transactions a second on its backlog: nearly every request is then counted late, which closes the peer's window.
