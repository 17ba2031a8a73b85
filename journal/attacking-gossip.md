# Attacking the rewritten gossip

What this pass left open is taken up in [crowds.md](crowds.md).

## The problem

The new gossip passed the attacks that it was written against. This pass started from its source instead, and
took the part of a stranger with free identities, or a counterparty that knows the rescue beforehand.

Times are virtual, between real pools with 30 ms of delay and no limit on bandwidth. "Never" is over 30 s.
None of this was run on real processes.

    cargo test -p ferro-relay --lib jamming -- --include-ignored --show-output
    cargo test -p ferro-node --test it islands

## What worked, and is cured

| Attack | Before | After | The cure |
|---|---|---|---|
| Have a payment refused for a pin, then replace the pin by a transaction with the same first four bytes. Both are the attacker's, so that takes about 2¹⁷ tries. | never | 0.13 s | A refusal lasts only while every member of the clusters that it touched is pooled. They are named by key. |
| Have a child refused by a full cluster, then withdraw a member that was not its conflict. | never | 0.13 s | The same. |
| Give a node 20 heavy parents that its neighbour refuses, then 100 small children a second. Each child has its parent sent again, and answers go in order. | 7.0 s | 0.19 s | Relatives beyond the offered chunk have an allowance of their own. Past it, only the chunk is sent, so nothing waits. |
| Keep 8 MB of 4 kB junk at 1 sat/vB in the pacer. A 25 kB commitment then waits for the backlog six times over. | 11.8 s | 0.33 s | Part of each lane goes by feerate. |
| Send the rescue's child with a twin of its parent that is too heavy to push through a floor. The child counted as carried. | never | 0.06 s | A package is named by all its witnesses, and counts as carried only once it was pushed. |
| Give a node on an island the payment before its wallet does. The lookout ignored what was already pooled. | over 10 s | under 10 s | It ignores only what a wallet has already saved there. |

Four of the six are one kind of bug: a note that says "this has been dealt with" was filed under less than what
it depended on, and whoever came first could write it.

The last cure costs privacy. If a wallet submits a payment that the builders have had for over four seconds, and
that is new to this node's disk, the courier shows it to them eight seconds later. Promise 3 comes first.

The cures cost nothing that the simulator shows. With `ferro sim X --nodes 60 --seconds 14 --tx-per-s 300 --courier off`,
the times, bytes and downloads of `peak`, `bumps`, `reorg` and `splits` are unchanged. In `mischief`, rescue p99 went
from 1.30 to 1.28 s, and relays' bytes per byte from 17.3 to 16.9. That is still twice the 8.8 of e160449.

## What worked, and is narrowed

Junk can claim any feerate and size for nothing. It cannot choose the link that a rescue comes by, and it needs coins.
Both changes rest on that, and an adapted attack gets past each. Rows in bold are kept as ignored tests.

| Attack | Before | After |
|---|--:|--:|
| The same backlog in the pacer, but it outbids the rescue: 4.4 MB/s at 27 sat/vB. | 17.9 s | **1.28 s** |
| Junk of the rescue's own size that outbids it, pushed over 100 links: 36 MB, and then 4.8 MB/s. | 3.1 s | 0.32 s |
| The same, to two nodes in a row, so that some comes by the rescue's link. | 6.5 s | **6.5 s** |
| Double spends of one coin, 200 a second, that beat the blocks and not the relay's floor. They use up the link's allowance for carrying. | never | 0.06 s |
| The same with a new coin each time. | not run | **never** |

**The pacer** now serves three orders, a third each: equal shares for packages, equal shares for the links that they came
by, and best feerate first. The rate is unchanged, and so is the bound on free relay. In the first row the rescue leaves the pacer
in the tick in which it enters, and still misses the test's 0.8 s. We take the rest to be the next node fetching the pacer's burst of 16 MiB,
best first. The third row has no bound but the pool's size, and the two older orders now have a third where they had half.
From reading, a jammer that hands each relay the rescue a tick before any honest peer offers it also puts it on the junk's link.

We first divided the whole lane among links, with the two older orders inside each. The second row took 0.62 s, but the third
took over 30 s: a hundred strangers left the honest link a hundredth of the lane, with junk ahead of the rescue.

**A double spend of a carried coin** is pushed only while the link has 128 KiB of its allowance left. We did not bar it or make it
pay as a replacement would, since a counterparty could then stop a rescue with one spend of the shared coin, at a fee that it never pays.
Whoever raised the floor has a pool full of coins, so this only raises the attack's price. Two other ideas were given up on
reading. A share for each sender fails at the second hop, where junk and rescue come by one link. Sending again
does not help while lighter junk takes each byte as it is refilled.

## What worked, and is not cured

The first is kept as an ignored test, with the limit that a cure must meet.

| Attack | Takes | Why it remains |
|---|---|---|
| 120 strangers fetch a 390 kB transaction again and again. An inbound peer that is syncing waits for its turn, and a rescue waits behind its sync. | **up to 5.6 s** | Answers go in order. It needs a request that can overtake. |
| Withholders with good records, at every hop. | 0.61 s a hop, so **2.4 s** over four | It is the tracker's stated bound, and it adds up. Express does not wait. |

What we tried for the first:

- Turns by bytes, with two kinds of virtual clock: 2.1 and 5.2 s. A slice's cost is known only afterwards, and any
  new offer lets every attacker overdraw one slice at the same moment, so their turns stay bunched.
- A share of 160 KiB/s for each stranger: 2.8 s, because an honest sync fetches the heavy transaction too. New
  identities then drained what all strangers share, and an existing test failed.

These are the first late rescue of each run, which was 3.8 s without either. For the second, we let an offer wait only
as long as its own peer usually takes, plus 200 ms. Four hops took 2.04 s, and downloads of each transaction rose
from 1.030 to 1.042 in `withhold`, and not at all in `peak`. That still misses the aim, and would download twice
whenever verdicts are slow, so we left it.

One that was known remains too: serving has no total for the uplink. In `ferro sim hostile --nodes 24 --seconds 14
--tx-per-s 40 --courier off`, rescues take up to **3.7 s** and payments 7.5 s. We guessed that windows which had
widened in calm traffic were filling the uplink, and let them widen only while half full. That gave 3.6 and 8.3 s,
so the guess was wrong.

## What failed

The first of these was run. The others were given up on reading.

- Small children of **one** heavy parent: 0.37 s. Fifty outputs are reused so soon that the requests find nothing.
- Covering a rescue's tag with twins or ground prefixes. The salt is secret, and two refusals are kept for a prefix.
- Hiding a rescue behind a flight, an orphan's hold or a bad record. Each offer's deadline is its own.
- Pushing a peer's orphans out of its quota. Nothing depends on an orphan.
- Getting a forwarder paused or banned with twins, forgeries or relatives that the receiver adds.
- A panic from a reused slot, a late verdict, an oversized answer or the arithmetic of windows.
- Growing the queues of wants, requests, refusals or orphans. Each has a bound.

## Suspected from reading, and not run

- A rescue whose parent is in another chunk, and whose child was refused alone first, needs the allowance for
  relatives. Lighter junk can use that up, and the rescue then waits for a pool sync.
- Junk that blocks passed over bars its coins for 12 blocks in a crowded pool. A counterparty can leave such a
  bar on a shared coin, and the rescue must then outbid a conflict that is gone.
- A flood of 16,384 transactions a second at the builders, or 2,048 subscriptions at each, blinds the lookout.
- Each of 120 strangers can overdraw 400 kB at the same moment.
- A stranger that claims the highest floor has everything kept and sorted again at each tick, for 6 s after a block.
