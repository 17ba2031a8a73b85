# Ranking strangers

**The problem.** A builder has 15,000 hostile couriers, sending 100 MB/s, and a new wallet's first
rescue must be judged within half a second. Until a package's signatures have been verified, its fee and
its coins are only claims, and verifying is the cost that we are trying to share out.

**The test.** [`siege.rs`](../crates/relay/src/intake/tests/siege.rs) runs the real intake and pool in
virtual time, for 20 s. The main loop's time is the metered work, light jobs share two cores, and the
transport is left out. The attacker's links are older than any wallet's, and it replaces those that are
closed at 1,000 a second. Each attack is the answer to some ranking:

| Attack | Each link sends |
|---|---|
| Small | one forged signature on a huge fee |
| Anchor | the victim's own parent, with a forged child on its anchor and its coin |
| Medium, Heavy | 20 or 1,400 signatures, of which one is bad |
| Loser, Rich | sound packages of 1 or 20 coins that pay well and lose to a conflict, so the link stays |
| Volley, Paced | a forgery just smaller than a rescue: all at once, or just faster than they are verified |

**Nine rankings** are in 142be3a, where `cargo test -p ferro-relay rankings -- --ignored --nocapture`
prints them (raw: `070efa2:results/rankings.txt`). All are simulated, and pause wasteful links in the same way.
The figures are the p99 wait in seconds of a new wallet with two signatures. The last two columns are the
worst attack on a rescue with 21, from a link that has delivered one payment and from one that has not.

| Ranking | Small | Anchor | Medium | Heavy | Loser | Rich | Volley | Paced | Large, paying | Large, unknown |
|---|---|---|---|---|---|---|---|---|---|---|
| Round robin | 0.18 | 0.23 | 3.47 | 0.01 | 0.26 | 1.39 | 0.45 | 0.41 | 3.42 | 3.42 |
| Claimed feerate | 0.18 | 0.24 | 4.58 | 0.01 | 6.24 | 4.25 | 0.45 | 0.42 | 6.23 | 6.23 |
| Coins named | 0.00 | 0.00 | 4.59 | 0.01 | 0.01 | 4.12 | 0.00 | 0.00 | 0.01 | 1.22 |
| Shortest job | 0.17 | 0.23 | 0.00 | 0.01 | 6.01 | 0.01 | 0.44 | 0.41 | 6.23 | 6.23 |
| Least debt | 0.18 | 0.23 | 1.82 | 0.01 | 0.03 | 0.70 | 0.45 | 0.41 | 1.82 | 2.87 |
| Newest first | 0.00 | 0.00 | 2.80 | 0.01 | 5.66 | 3.51 | 0.00 | 0.36 | 5.66 | 5.49 |
| Least debt + size | 0.17 | 0.23 | 0.00 | 0.01 | 1.51 | 0.01 | 0.44 | 0.41 | 6.24 | 6.25 |
| **That, and longest unserved** | 0.18 | 0.23 | 0.00 | 0.01 | 0.30 | 0.01 | 0.45 | 0.41 | 0.01 | 3.55 |
| Those two, and newest first | 0.00 | 0.00 | 0.00 | 0.01 | 0.37 | 0.01 | 0.00 | 0.42 | 0.01 | 4.04 |

Whatever a package claims, the attacker claims more: feerate and coins each look perfect until he does.
Size alone loses to small packages that never cost their link, and debt alone to large ones from new
links. Newest first wins every volley, but the attacker then paces it and the worst case is the same, so
it is not worth a third index. **We kept least debt plus size, by turns with longest unserved.**

**What we got wrong.**

- The order was not the weakest part. In the first runs large rescues never got in under any ranking,
  because a full queue dropped the largest line, and each drop was charged to the wallet (which in
  that version of the test also repeated itself at once).
- We then let credit, which a link earns by adding to the pool, improve its place and protect its line.
  That is what the table measured. One payment of 200 sat on each hostile link turned it round, and a
  new wallet waited 21 s. Now couriers with credit are a class of their own, with their own turns, memory
  and forgiveness. Buying in only crowds other payers, and a new wallet waits 12 ms.

**As it is now** (`FERRO_SIEGE=full cargo test -p ferro-relay siege -- --nocapture`), the worst p99 is
0.45 s for a new wallet, 1 s for a large rescue from a paying link, and 4 s for one from an unknown link.

**What remains.** Nothing tells a wallet from the other links of its class until each of those has failed
once. So it can wait for the number of links, times half its own signatures, over the cores that verify.
That costs the attacker all his links, and in the paying class a fee for each.
