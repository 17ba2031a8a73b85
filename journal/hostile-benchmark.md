# The hostile benchmark

**The problem.** Our headline was 0.181 s, on a calm network. Eleven outside scripts showed that under attack the true figure
was *never*. Each had a network of its own, with no delay and no other traffic, so passing them one by one would say little.
We needed one command that runs them all against the real load, and its figures from before any defence.

**The baseline is 81c61a1**: the node of e160449, with the finished benchmark. It was built on that commit and merged, and its one
mend was made there too. [The figures](runs/hostile.md) are *never* on every path, with over 2,000 of 2,291 rescues late.

## Decisions

**Attackers have a link of their own making.** The older attackers use the node's transport, which has one identity and would
never write an empty record. It was also being rewritten. The new ones shake hands from `docs/wire.md`, with an identity for each
link. Above that they are state machines like the others, so the simulator runs those that need no socket.

**One process for each attack.** A process may have 20,000 open files, which is too few for all the floods together. Processes can also be
kept to their own cores, and the benchmark runs exactly what `ferro attack` runs.

**Blocks on request.** The schedule goes by the wall clock, so a run would wait up to a minute to get in step, and the flush needs a
block at a moment of its choosing. Knowing when blocks come also lets contests keep clear of them. A confirmed rival can then count as
*never* with no excuse, since no correct node could have been unlucky.

**Two flooded wallets' nodes and two attacked builders**, where the specification asks for one of each. The courier is a setting of a
node, so gossip alone needs a second node. The jam needs a few links that last, and at the flooded builder it would have to compete
with the floods for them. We did not measure that.

**Large filler.** Filling a builder with ordinary transactions would take 1.6 million of them. With 8,000 vbytes each it takes 15 to 22 s. They go
in by courier, because what goes in by RPC is saved and would come back whenever it was evicted.

## Does each port hurt as its script did?

Each alone against the old node, on a busy machine (raw output: `070efa2:results/hostile/each-alone.txt`):

    ferro bench --hostile --nodes 10 --builders 4 --rate 100 --seconds 30 --only KIND

| Attack | Its script | The port |
|---|---|---|
| none | under 0.2 s, with no delay | worst p99 0.34 s by courier, 0.85 s otherwise |
| `door-signatures` | 15 to 24 s by courier | never by courier; 1,298 of 1,521 late |
| `door-quotes` | 24 to 33 s by courier | never; 1,215 late; a call waited for 5.7 s of CPU |
| `twin-signatures` | 6 to 11 s | 10.6 s by courier, never by gossip |
| `flight-jam` | 5 of 6 reach no builder | 8 of 11 late by `sendrawtransaction`, 4 of 10 packages |
| `push-clog` | over 60 s | never; a quarter late, where the script has all |
| `empty-records` | turns of 3 to 13 s | a call waited for 2.9 s of CPU; 6.1 s by courier |
| `courier-memory` | 2.5 to 2.9 GiB | 3,063 MiB |
| `rpc-slots` | no wallet is served | 450 of 450 late |
| `split-relay` | 39.5 MB cross every relay | 39 MB |
| `split-flush` | refused for six blocks | 11 of 11 refused; the flush missed the node without a courier in its first round |

The jam's spy does not ask about vacant coins as the script's did. In the benchmark it is told each child beforehand, which is stronger.

## What we got wrong

- **The first `push-clog` did nothing.** The forwarded junk overtook its spoiler, which now has real signatures to verify. Now the
  race is against one transaction that is too heavy to be pushed, and the junk follows.
- **Then it still did nothing**, because honest nodes had dialled the node with "one" link. That node now listens where they do not look,
  and the report says so if it ends with more.
- **The first jam caught 1 payment in 11.** Our parent paid a better feerate than its child, so the two travelled apart. With the
  script's proportions it caught 11 of 11 in one run and 8 of 11 in another.
- **`empty-records` never ran** in the first full run: no link of it lasted long enough to strike, among the floods. Attacks with few links now
  start first, and some streams do not greet the node at all. The check that an attack really ran caught this.
- **All at once is not the worst for every figure.** The old builder grew by under 300 MiB, because it was too stalled to let in more than 652 couriers.
- **A main loop's turn cannot be timed well from outside.** The CPU time that passes while a call waits was 15 to 22 ms at a builder that nobody
  attacked, whose own count was 7 to 9. We show both: the outer one finds stalls of seconds in any version.
- **The hostile builder counted as honest** for the timed ordinary traffic, while it was building its rival branch. That was mended on the baseline.

## What it found at f63d73a

Before the first full block the worst classes met the goals in both quiet runs: 0.28 s by courier, 0.64 to 0.72 s by gossip, and 1.4 to 1.5 s by
`sendrawtransaction`. Blocks and the reorganization take that to 1.5, 2.2 and 3.4 s. In every run some timed ordinary transactions took over 10 s, and 4% of
the ordinary traffic had not reached the builders when the costs were read. We have not traced either.

One ladder in 240 without a courier lost to a pin that only the builders held, as 2 in 80 had in a trial. Our guess is that a block made it climb to a rung
with a better feerate and a smaller fee than the pin. Neither replaces the other, so its node would never hear of the pin.

A later trial (`070efa2:results/hostile/58acfa1-trial.txt`), on a somewhat busy host, lost 4 such ladders in 80. It also showed when the ordinary transactions are late:
a few at the first full block, and most while the six rushed blocks spread, before they are undone. No rescue is timed in that stretch yet.
