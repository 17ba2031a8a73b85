# Carriers

## The problem

Without a courier, or by `sendrawtransaction`, promise 3 rested on gossip, express, a monitor of the builders' summaries, and a turn to the courier after 8 s.
[On 12,000 nodes](full-size.md) that took 11 s and more, and a dozen open bugs were gaps between those mechanisms. None of them told a node what the builders held.

## What was decided

Any node carries a neighbour's parcel, builders sign their answers, and the node that saved the parcel tries one way after another until they have.
[`delivery`](../crates/delivery/src/lib.rs) has the parts. The options below were reasoned, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who retries? | Only the source. A request holds its way back. | Every holder, or a table of trails | A stranger can fill or flush whatever a carrier keeps, and retries at each hop multiply. |
| What makes a receipt new? | The builder's own time, which its heartbeats give | A nonce in each request | A notice of a loss answers no request. |
| What does a refusal name? | The witnesses too | The txids alone | A carrier could spoil a witness, and pass the refusal off as an answer. |
| What if a carrier's allowance is spent? | One copy, to one builder | A queue, or a window that refusals shrink | A builder passes on only what it accepts, so junk is not multiplied, and nothing waits. |
| What does a builder pass on of a parcel that it had, or refuses? | A question | The parcel, or nothing | A replay would cost 39 copies. With nothing, a payment that gossip overtook would get one receipt. |
| Whom does a payment's last resort go to? | The silent builders | All | Builders that have just died would otherwise have every node show its payments to the living. |
| Does the courier's own link get signatures? | No | One kind of receipt | The link proves who answered, and checking 40 signatures takes 2 ms. |
| Which link leads to a carrier? | The gossip link | Eight more for each node | It doubles a relay's sockets. |

## What failed

**An assured allowance for each link.** Each link first had 32 KiB/s of its own, so that no crowd could take a rescue's share. But 100 links at each of eight carriers then filled a builder's 100 Mbit/s, and `ferro sim junk --nodes 24` had nine rescues late, by courier too.
Now all links share one allowance, and a link must leave eight times what it has lately used.

**Generous retries.** Payments first had 1 MiB of retries at once, and any that was unanswered after 7.5 s went by courier. `ferro bench --hostile --seed 9202` ran three times each on 32 cores, alternately with the commit before, and without the rescues' own link.
Medians fell, and the rush and the reorganization got worse. So the budgets shrank, questions slow down while answers are slow, and only four payments a second go by courier to builders that sign for others.

| Seconds | Before | With generous retries |
|---|---|---|
| `sendrawtransaction`, p50 | 0.61 to 0.68 | 0.41 to 0.43 |
| The same with one peer | 1.0 to 1.2 | 0.26 to 0.40 |
| In the reorganization, p99: by courier | 2.97, 3.01, 2.35 | never, 6.46, 9.84 |
| without a courier | 4.0, 3.0, 3.6 | 9.6, 5.2, 4.2 |
| by `sendrawtransaction` | 5.9, 5.7, 6.9 | never, 10.2, 10.1 |

## What was measured

| | Result | How |
|---|---|---|
| Sources that the first-seen guess names, with 5% and 20% of relays spying | 12% and 34%; by gossip, 42% and 88% | `ferro sim`'s spies |
| From a pin at the builder to the status, with 200,000 packages open | 0.10 s at most, of 40 | two real nodes of the dev profile on a crowded machine, and a client that polls |
| A builder's CPU at peak, with 720 and 9,600 links that each check a package | 157 and 216 ms a second | `lab/tools/many-couriers --links 720 9600 --carrying --net "--nodes 4 --builders 2"`, likewise. It opens no links for rescues. |

## Beside 070efa2

`ferro bench --hostile --seed 9301` on 32 cores, alternately, with release builds. Each commit ran its own benchmark, and the newer has more attacks. The times are the worst class's p99, in seconds.

| | 070efa2 | 9827db05 |
|---|---|---|
| By courier | 7.06, 2.44, 1.13 | 6.77, 1.79, 0.49 |
| Without a courier | 12.8, 3.97, 1.81 | never, 9.17, 3.76 |
| By `sendrawtransaction` | 13.1, 3.80, 2.02 | never, never, 4.27 |
| The reply's p99, by courier | | 4.67, 0.98, 0.18 |
| Late rescues | 12, 0, 0 | 41, 24, 0 |
| Late ordinary payments | 57, 0, 0 | 382, 279, 23 |
| Dead nodes | 0, 0, 0 | 1, 2, 1 |
| A relay's µs a transaction; a builder's | 104, 95, 89; 167, 166, 171 | 111, 107, 100; 225, 201, 236 |
| The gates | failed, passed, passed | failed three times |

[A builder's crash](bugs/empty-batch-stops-a-builder.md), since fixed, spoils the newer column. Its third run had no reorganization, and counted seven wrong answers, which were not traced.

One run after the fix, without LTO or the two splits, had no dead node and no wrong answer. It still failed: 49 of 2,211 rescues and 289 of 1,015 ordinary payments were late. The worst p99 was 2.62 s by courier, 10.5 s without one, and never by `sendrawtransaction`.

[One loop](one-loop.md) has what came of that.
