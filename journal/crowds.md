# Crowds: one ranking for junk that cannot be priced

*Since replaced by [slow gossip](slow-gossip.md).*

## The problem

[An earlier pass](attacking-gossip.md) left four attacks as ignored tests. Three were one kind: a rescue was told from
junk at one place, and that was forgotten at the next. The pacer had three orders, express had reserves of its own, and the next
node's requests went by feerate alone. In the fourth, an answer waited, and answers go in order.

## What we chose

**One ranking.** Junk can name any feerate and size, but it cannot be scarce. A package is ranked by the bytes that have lately
come ahead of it: by feerate, by size or on its link, whichever is least. The pacer releases in that order. Express makes a package leave
more of the allowance the further back it is. During a flood the rank replaces the feerate in the offer, so the next node fetches in that order
and keeps it within the link. Older nodes take a rank for a high feerate, so the wire needed nothing new.

**Offers wait, and answers do not.** When nothing is left for strangers, a pool sync's requests are answered with nothing, and offered again in that
peer's turns. **Express offers are paid for**, at an eighth of their bytes, which brings them inside the bound on free relay.

Times are virtual, between real pools with 30 ms of delay and no limit on bandwidth. "Never" is over 30 s. The first four tests are unchanged.
The output is in `070efa2:results/crowds`.

    cargo test -p ferro-relay --lib jamming -- --show-output

| Attack | Before | After |
|---|--:|--:|
| A backlog of lighter junk that outbids the rescue | 1.28 s | 0.33 s |
| Junk fed to the wallet's node and to the next | 6.48 s | 0.32 s |
| Spends of new coins, against a package under the floor | never | 0.06 s |
| Strangers keep serving busy while an inbound peer syncs (the first rescue) | 3.81 s | 0.14 s |
| Junk fed to four nodes in a row | never | 0.60 s |
| Spends of new coins on the rescue's own link, which it outbids | never | 0.03 s |
| What crosses a link to a builder, of 100 MB pushed in 4 s | 98 MB | 33 MB |
| A hundred strangers imitate the rescue, under every rank, at one relay | **0.83 s** | 1.13 s |
| The same at two relays in a row | **10.5 s** | 19.3 s |

The last two rows are worse. A third of the rate no longer goes to each link in turn.

On real processes, the shared scripts `flight_jam.py` (three ways), `push_clog.py` and `split_flush.py` were withstood (output: `070efa2:results/crowds/attacks.txt`).

## What cannot be cured

Let each of N strangers send a relay a valid package of the rescue's size and feerate, on a link that has been as quiet as the rescue's.
Only the builders know that those have been double spent. The relay sees N + 1 packages that differ in nothing, so under any rule
the rescue is on average in the middle of them. At the next relay all of them come by one link, and N strangers there can each send what that link sent.
So a rescue's sure share of the rate R falls to about R / N² there, and to R / Nᵏ after k relays. With N = 100 and R = 4 MiB/s that is 400 bytes a second.

The attacker pays no fee. It needs coins that outbid the rescue, a pin on them at the builders, inbound links at two relays on every path, and over
4 MiB/s at the second. Against a rescue under 2 KiB that is 20 MiB/s. The wait is bounded by three times the backlog, since a third of the rate
goes to the oldest. The courier is not affected, and takes a payment over after 8 s. A record of fees that each link's
packages really paid would tell the links apart. We did not build that.

## What we considered, and what failed

- **No pacer, and one rate for serving.** It would have been less code. But the queue then stands among the answers, and the rescue behind it. A total
  for the uplink has the same fault, and would let 120 strangers cut an honest inbound peer to a 120th on a machine whose uplink is not even full. Not built.
- **Strict order by rank** (fdea2ce). The rescue in the last row never arrived. Hence the third for the oldest.
- **Ranks above all feerates in one queue** (also fdea2ce). It passed every protocol test. Then `ferro sim hostile --nodes 200 --seconds 14 --tx-per-s 179 --courier off --seed 7`
  lost four payments that had been offered between two floods, for 15 s. The two kinds now take turns, and that run passes.
- **Letting a ranked package count an eighth of its bytes.** It kept a rescue's lead over many hops, but lets each stranger put 200 kB ahead of 25 kB. Given up on reading.

## A wrong diagnosis

We had blamed the 3.7 s of `ferro sim hostile --nodes 24 --seconds 14 --tx-per-s 40 --courier off` on serving, which has no total. This time we logged each
network card's queue. No uplink stood for over 0.7 s. One builder's *downlink* stood for 3.5 s, because an attacker's couriers sent it 12.5 MB/s, which is all
that the card carries, and the simulated card serves in order of arrival. Nothing in gossip can change that figure, and it has not changed.

## What it costs

Simulated at 200 nodes, seed 7, with no courier, before and at fdea2ce: rescue p99 in `hostile` went from 0.55 to 0.45 s, in `mischief` from 0.48 to 0.44 s, and in
`split-pools` from 0.23 to 0.24 s. Other changes came in between.

**The relay did not become smaller.** This and [eager relay](eager-relay.md) added about 600 lines. The ranking replaced the pacer's orders and
two reserves of express, and saved no lines by it. The lookout and serving's allowances do other jobs than sharing a link, and each has an attack that it alone stops.
