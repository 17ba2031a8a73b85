# A courier that dials again must lose nothing

**The problem.** In one run of the hostile benchmark on an overloaded host, packages reached the flooded builder [after 15 to 65 s](being-behind.md#what-is-left).
We suspected a new link's handshake, standing behind the flood's. **The handshake was the smaller part.** Under those attacks it took under a second.

[`lab/tools/starved-builder`](../lab/tools/starved-builder) reproduces it with real processes. A builder shares a core with six busy loops, in a network that carries
3,000 transactions a second. One wallet's node keeps its links, and another has them cut every 5 s. The time is until the builder's receipt, since gossip is not jammed.
The builds are `quick` ones, and the host was itself overloaded, so only large differences mean anything. All runs (`070efa2:results/dialling-again.txt`) are kept.

    lab/tools/starved-builder FERRO --busy 6 --rate 3000 --attack courier-memory --attack door-signatures --attack identities --attack empty-records
    lab/tools/starved-builder FERRO --busy 6 --rate 3000 --handshakes 3000

| The node that dials again | Before (0079d75) | After: p50, longest |
|---|---|---|
| Four attacks | no receipt for 35 of 40 | 0.08 s, 3.3 s |
| The same, cut only once (`--cut-every 100 --seconds 30`) | no receipt for 58 of 60 | 0.03 s, 0.36 s |
| 3,000 handshakes a second | no receipt for 40 of 40 | 0.98 s, 4.9 s. In a second run 4.0 s, 13.8 s |

The node that kept its link never waited a quarter of a second, before or after.

## Three causes

**A new link had no credit, and could not earn any.** A probe in the schedule showed it among the strangers, with one message read every 0.2 to 5 s. Its node sent more than that,
so its socket filled. Credit goes to whoever brings a package first, and by then gossip always had. Answers kept trickling, so the sender saw no reason to leave.

Credit now belongs to the courier's identity, in [the transport](../crates/transport/src/credit.rs) and in the intake. Dialling again creates none. In the transport all of an identity's
courier links spend one balance, and in the intake it moves to the newest. Gossip links keep their own, because others decide how much those carry in vain.
We rejected credit for a package that gossip brought first: an attacker would forward all of gossip.

**Under a flood of handshakes, no dial got through.** The kernel's queue of 4,096 was full, and nothing can overtake there. Answering had twice the share of accepting, and an
identity is known only after the costly part. Now accepting has twice the share of answering, and includes reading the first message. That message may carry a *pass*,
which the node told the builder on an earlier link. The handshake is then paid for from its credit. With the pass but the old shares, the p50 was 11 s in both of two runs.

| Other ways to know a caller early | Why not |
|---|---|
| Its address | The attacker may share it. |
| Announcing the next handshake's ephemeral key | It changes no first message, but two dials at once would have to share a key. |
| A second port for payers | One fee would buy an attacker its number. |

An older builder would hang up on a pass, so it is shown only to one that has said that it takes them.

**The sender closed a slow link before it had another.** The flood that slowed the link could then keep out the dial. It now dials first, goes on using the old link, and gives the dial up
if that recovers. A needless dial is thus cheap, so a rescue waits 0.3 s behind unanswered questions, and not 0.75 s. In the test with 50 ms each way it has its receipt within 0.5 s,
where it needed 1 s. That is simulated. We did not repeat the real flood of records that had cost 0.9 s.

## One signature first

Behind 15,000 forging links, 21 signatures on a link without credit wait for almost 4 s. We considered verifying one random signature of every package before any package's others.
[A model](../lab/tools/verifying-orders) that counts only signatures gives these worst waits, so we did not build it.

| Bad signatures of 20 | Whole packages, as now | One of each first | One of each in every round |
|--:|--:|--:|--:|
| 20 | 0.33 s | 0.34 s | 0.34 s |
| 3 | 1.76 s | 1.77 s | 1.80 s |
| 1 | 3.54 s | 3.54 s | 3.59 s |

A check already starts at a secret place and stops at the first bad signature. A forgery with one bad signature looks like a rescue until that one is reached, in any order.
Only more cores or a history shorten the wait, and a history now outlasts its link.

## What is left

- **A busy courier that has no credit still falls behind**, as the column "Before" shows. That is a new node, one whose credit is used up, or any node after the builder has restarted.
  A sender that kept only one request unanswered on such a link should stay in the class of short messages, and could then beat gossip once. We did not try that.
- A builder with a seventh of a core cannot accept 3,000 connections a second, so a pass still waits in the kernel.
- A first dial has no pass. A flood of handshakes delays it [as before](metering-links.md#measured). With a whole core and 6,000 a second,
  a throwaway script's longest dial took 0.36 and 1.06 s before, and 0.40 and 0.33 s after.
