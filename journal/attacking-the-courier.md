# Attacking the courier afresh

**The problem.** [The intake](intake.md), the door and [the metering of links](metering-links.md) were new, and had
been attacked only by their own tests. This pass had their source, free identities, few coins, and a counterparty's
knowledge. A rescue over 0.5 s counted as a finding.

"Real" below means one builder and one wallet's node on loopback, on a busy machine, attacked by a throwaway script,
two rescues a run. The time is until the builder's receipt, since gossip was not attacked. What is kept of each attack
is a test, which was seen to fail with its fix taken out unless it is marked †. "Simulated" is the p99 of a new wallet
under 15,000 links, from `FERRO_SIEGE=full cargo test -p ferro-relay siege -- --nocapture` (raw: `070efa2:results/siege.txt`).

## What worked

| Attack | The attacker needs | Before | After | Test |
|---|---|---|---|---|
| Shrink everyone's share. After a block the wallet's node asks about its 150 open packages, is paused for each, and its next rescue is behind them. | 5,000 links, no coins | real: over 20 s | 0.03 s | `a_blocks_questions_…` |
| The same, and a counterparty replaces the 150, so that each is offered again and refused. | those, and its own anchors | real: over 20 s | 0.06 s | `a_counterpartys_bumps_…` |
| Send records that decode to nothing. Nobody is paused, but the link that asks 500 questions is read last. | 12,000 links, 120 MB/s | real, with the fix above: 8.4 s | 0.9 s | `…behind_questions_that_are_not_read` |
| Send 4 kB with no signature that conflicts with 100 full clusters. It ranks before a rescue, and takes 4 ms. | 5,000 links, any such clusters | real: 15 s; simulated: 34 s | 0.07 s; 0.02 s | `Reach` |
| The same with 400 coins that are anyone's. | no coins | simulated: 3.9 s | 0.01 s | `Unsigned` |
| The same with one coin in a full cluster, and a dear quote. | one cluster | simulated: 1.4 s | 0.01 s | `Quoted` |
| Fill the queue from paused links, which keep their packages. A 40 kB rescue is the largest, and is dropped. | 2,600 links | dropped | judged | `paused_couriers_cannot_…` |
| Have a link evicted while a rescue is on it. | 16,000 links, and luck | 60 s before the next dial | 0.25 s | `…on_an_evicted_link_…` |
| Hold all 200,000 watches. A refusal with over eight conflicts is then not watched. | a few links | until the next block | 0.6 s | `a_pin_is_outlasted_…` |
| Offer 512 unrelated transactions, so that 16 kB of txids stay for as long as one is queued. | 15,000 links | 240 MB, by reading | refused | `an_offer_of_more_parts_…` † |
| Replace many long chains. Each victim is stored with all its ancestors, in the same turn. | their fees, really paid | [fuzzer](runs/fuzzing.md#the-dearest-messages): 20 to 54 ms | 2 to 4 ms, and 10.6 ms for the largest there can be | `a_large_replacement_…` † |

Two more were mended on reading, with no test: restoration counted inputs and not the clusters that they stage, and
unsubscribing from arrivals was the one courier's message that was never charged.

## The two kinds

**A penalty fell on a link, and others chose when an honest link earned it.** Strangers set the size of its share, and a
block or a counterparty made it spend that. The estimate had been a second or two for each refusal. It missed that up to
128 requests stand in one stream, in front of the next rescue.

| Option | Why not, or why |
|---|---|
| Never pause | The debt still ranks the link last, and the transport would read it last, as the third attack shows. |
| Credit in proportion to fees | A link has none after an eviction, or whenever gossip delivers first. We saw that in the real runs. |
| Hold back the receipts of a link in debt | A ladder climbs on those receipts. |
| A second link for repeats | It is the most complete, and doubles a builder's links. |
| **Tell the sender, and let it leave** | Kept. The builder says how long to hold back. [Repeats](../crates/delivery/src/courier/route.rs) start at four and double, so a flood finds few under way. If a rescue is stuck all the same, it takes a new link: identities are as free for a wallet as for its attacker. |

Only the last was built. Its price is that a run of repeats takes up to five more round trips to reach full speed.

**The queue ranked by bytes and signatures, and the cost was elsewhere.** Each link had to fail only once, and an
attacker could make that once as dear as he liked. A courier's package is now also ranked by the coins and clusters that
it names, which takes two lookups for each input. The answer to that is `Narrow`, the dearest package that still ranks
first, so we tried three weights for work on the main loop against work in a job:

| Weight | 0, as before | 4 | 8 | **16** |
|---|---|---|---|---|
| `Narrow`, simulated | 4.4 s | 1.36 s | 0.81 s | **0.47 s** |

We guessed 4, and were wrong. At 16 it meets the 0.45 s that forged signatures cost, so more would gain nothing.

## What failed

- **The clusters against a link that has delivered a payment.** It is in the paying class, and waited 0.05 s. So did a
  rescue with simulated signatures, which ranks before the attack, and one on a link that had been idle for longer than
  the attacker's. It took four tries to aim it.
- **Buying credit** crowds only other payers: a large rescue from one waits 1.2 s (simulated), as before.
- **Poisoning the signature cache** (by reading, as are the rest). It is keyed by wtxid, and an outpoint's script never changes.
- **Flushing it.** That takes 16,384 verified signatures between a job's end and the next turn.
- **Getting a courier banned.** Only a bad witness does that, and a counterparty's twin never enters the wallet's own package.
- **A panic** at `the pool has just found the coins` or `each part gets one verdict`. Both lookups see the same coins, and every path out of the queue gives a verdict.
- **The RPC port.** Nothing found.

## Seen, and left

- A rescue waits for every link that sends something smaller, so its wait grows with its own size. A counterparty that fills
  its cluster makes it rank like 14 signatures, which by the figures above is about 2 s on a link without credit.
- A package is ranked when it arrives. Clusters that grow while it waits make it dearer than its rank.
- While over 64 couriers of its class wait, a wallet gets no quote for a pin in a large cluster, and its ladder climbs rung by rung.
- A new link needs a handshake, and a flood of those was not attacked again.
- Cold coins, draining the headroom, and the two limits on a peer's witness swap and linearizing are as [the threat model](../docs/security.md#floods) says.
- With 5,000 to 12,000 links, three of 16 real runs had a turn of 10 to 15 ms of CPU. We did not find out why.
- 15,000 subscribers to prices delay a report by 7 s, and 2,048 take every place for arrivals.
