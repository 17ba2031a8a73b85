# Putting off: a question about relatives gets nothing now, and its turn later

*Since replaced by [slow gossip](slow-gossip.md).*

## The problem

[An earlier pass](throttled-links.md) left one attack that stopped a rescue for ever. If the next node lacks a rescue's parent, it must ask. Answers to such
questions had an allowance, and what it did not cover was dropped. So 1,500 orphans a second that outbid the rescue used it up. The kind of bug: **a link
had a second cost, which no rank knew of and no queue stood behind.**

Times are virtual, between real pools with 30 ms of delay. *Never* is over 30 s. All output is in `070efa2:results/putting-off.txt`.

    cargo test -p ferro-relay --lib gossip -- --show-output

## The options

Only the last was built. In `ferro sim peak --nodes 8` an offer has 388 bytes, and 59 more of ancestors outside its chunk.

| Way | Why, or why not |
|---|---|
| Pace each offer at its size with all its ancestors | It needs one budget and the least code, and our own traffic would pay only 15%. But honest chains of 25 would fill the heavy lane at under 1,000 a second, with bytes that nobody fetches. Ten small children a second would do the same for an attacker. |
| Put that size in the offer, and let answers wait | The receiver's queue would do the ordering. But those children would then fill every window in the network, and payments that need no question would wait. |
| Answer by a threshold on the rank, as express does | It keeps no state. One timed burst of imitations then loses the rescue for good. |
| **Hold by the bytes that are sent, rank by those that may be, and put off what cannot be paid for** | Chosen. |

An offer is ranked with all its ancestors, and those count toward a flood. A question is answered at once or with nothing. In the second case the transaction
waits in that link's line, with the rank of its offer, and is then offered again at its whole size. The wire did not change.
No answer waits for this allowance, so the receiver's third queue, its cap on questions and the strangers' reserve are gone.

| Attack | Before | After |
|---|--:|--:|
| 1,500 orphans a second, against a rescue whose parent must be asked for | never | 0.33 s |
| 100 to 3,000 a second, with parents of up to 390 kB, alone or among greedy strangers | not run | 0.19 to 0.33 s |
| The junk joins two links earlier (three hops in all) | not run | 0.48 to 0.68 s |
| Up to 6,000 orphans a second, against a plain payment | 0.87 s | 0.13 s |
| Ten double spends a second, on seven eager hops | 0.99 s | 0.22 s |

The last row had another cause. A refused package counted as a needless offer, although it would have been fetched all the same. Now only a second refusal counts.

**The price** is that a link carries up to 4 MiB/s of relatives, where it carried 1 MiB/s beside the chunks. Simulated relays' bytes did not rise in `mischief`, and moved by 4% either way in `hostile`.

## Ranks hid feerates

In honest traffic all links are alike, so nearly all waits were too. Worse, waits grow as a flood goes on, so older offers outranked newer ones. A node that could
check half of a flood took 10% of every band of feerate. Now a light package's wait is divided by up to 16, by how few bytes pay as well. The same node takes all of the
dearest eighth, 84% of the next, and none of the cheaper half. **At a quarter of the flood it gets only 11% of the dearest eighth**, because the older offers still lead.

Heavy packages get no such favour, since junk could use it to fill their lane. We did not offer the best twice, once with a feerate: an offer made between two floods would then wait behind that junk.

## What a model review found

A separate check attacked it within the hour. These faults were in the new code, or came to light with it, and each is cured:

- A stranger's line moved at 192 KiB/s, so 200 orphans a second were enough. Its rate now follows what we have offered.
- A counterparty's heavy sibling made a rescue count as heavy (10.8 s). An offer now counts only what it descends from.
- One tick could offer 237,000 again, drained buckets kept their memory, and offers that were kept for a floor could fill every slice.

Twice our own test of the third row passed with its defence switched off. Both times a pin had spread backward, and the junk never reached the link in question.

## What we did not cure

**Imitation at two relays in a row** still takes 19 s. [No order can tell](crowds.md#what-cannot-be-cured) the rescue from its copies, so the only bound is by age: three times the backlog
that it finds, at 4 MiB/s. A random order has none while the junk keeps coming. Giving the oldest half the rate would make that twice the backlog, and slow the case of one relay.
Fetching less from busy links only moves the backlog one node back. Ten seconds take a backlog of 13 MiB. At 30 sat/vB that stakes about one coin, and pays only for a pin at the builders.

**A package under the floor** can still be lost until the next block. It is carried within 32 KiB/s, which a hundred imitators fill with 330 bytes a second each. Sending it again, or a line,
would only make the attacker keep that up. A cure needs a rate like the pacer's, which is free relay of junk that no pool holds.
