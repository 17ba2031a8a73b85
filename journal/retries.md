# Only first copies fan out

*[A full builder now sheds load](full-builders.md), which replaces rule 11, and has the later figures and what is still open.*

**The problem.** In [the run of 4,624 nodes](large-run.md) a few overloaded builders took the others with them. [Eleven rules of backing off](silent-builders.md) cured that at 10 tx/s, and we took it for solved. At the full traffic it was still there, with no attacker and no reorganization.

    ferro sim census --nodes 4624

[The census](../lab/sim/src/scenario/census/mod.rs) has wallets at every relay, 3,000 tx/s and a mass exit, and counts each builder's packets by what they are for. From 10 s on, six builders of 40 have 60% of the packets that they need. With the delivery of f7429a71:

| Each of the other 34, a second | Before | 0 to 5 s | 5 to 10 s |
|---|--:|--:|--:|
| Packets offered | 20,940 | 26,868 | **56,179** |
| For carried payments | 3,102 | 5,117 | 8,147 |
| For questions | 981 | 1,680 | 16,412 |
| Builders with a queue | 0 | 0 | **34** |

1. Each payment enters by one builder, so 15% meet a slow one.
2. Its source retried by eight carriers, and each gave it to every builder: up to 320 copies.
3. The other builders slowed down, so rescues were retried too. Each duplicate became 39 questions.
4. Nodes dialled the slow builders again, and asked every peer for their heartbeats.

Every node kept its budgets. Each sends a payment every few seconds, so no budget of one node, and nothing that it learns from its own parcels, can bound what 12,000 do together.

## The rules

The code is in [one file](../crates/delivery/src/sender/retries.rs), and the manual has [the main times](../docs/operating.md#timers). This is the whole schedule.

| After | Most builders are silent | A few are |
|---|---|---|
| 0.8 s for a rescue, and every 1.5 s | All carriers | One carrier, for a rescue |
| The second try | A payment with no answer also goes by courier to three | |
| 4.5 s | One carrier also gives each silent builder a copy | The same |
| 6 s | A payment goes by courier to the silent builders | The same, and all carriers |
| 9 s | The waits double, up to 30 s | They are only asked, with the renewals |

A builder is **busy** while its heartbeats are 0.5 s late, or report a full network within 12 s. It then gets each rescue at once and after 6 s, fetches payments by gossip, and may give no receipts or feed. Once 1.5 s late, its retries and questions are dropped too. If over a third are busy the times hold, but nothing fans out, and a try uses one carrier if that has brought an answer. Each package of a burst enters by two builders, which pass it on. All are asked within 8 s. Packages over 4 KiB take turns.

1. **A retry enters by one builder**, which passes it on if its pool takes it. All copies of one try enter by the same builder, and the next try by another.
2. **Lateness is read from heartbeats**, by their stamps, so a node that has sent nothing knows it too. A builder is *busy* at 0.5 s, and *swamped* at 1.5 s. It stays *strained* for 12 s more, since its fellows learn of its recovery at other times than a source does.
3. **The source never postpones a try.** Carriers and builders drop those that are for a swamped builder. So builders that delay their own heartbeats excuse only themselves.
4. **A builder asks the others about 50 unpaid requests a second.** A quarter of the burst is kept for rescues, and another for links with credit.
5. **Old parcels are asked about together**, and one probe finds a new carrier.
6. **Only three links are replaced for silence**, and a link that owes a heartbeat is not asked again.
7. **Each heartbeat on a courier's link vouches for its receipts**, in the same packet.
8. **Heartbeats count their listeners.** In a large network payments are renewed up to every 25 s, and nodes without links ask for heartbeats every 6 s. Rule 4 cannot do without this: 12,000 nodes would want 3,600 renewals a second, and builders pass on 2,000.
9. **Among eight builders or fewer, a retry still goes to each**, until they are strained.
10. **A herd is offered to four builders.** The others are asked once gossip has had 1.5 s, and are sent what they lack. *Builders now [pass a herd on](herds-passed-on.md).*
11. **A builder that hears most others late beats half as often**, and no link for rescues is dialled to a busy one.

## Results

One run each, of seed 1. The rules were added together, so only the pairs under "What failed" say what one gains by itself.

| Six slow builders, packets a second | Before | The worst 5 s | The six, meanwhile | Queues at the end |
|---|--:|--:|--:|--:|
| 4,624 nodes, f7429a71 | 20,940 | 56,179, and the run was stopped | 19,402 | 40 |
| 4,624 nodes | 18,645 | 21,624 | 15,904 | 0 |
| 12,000 nodes | 21,799 | 26,193 | 19,031 | 0 |

At 4,624 the other 34 kept a p99 of 0.21 s by courier. **Eight of 2,526 rescues took over ten seconds to the slow builders**, and the slowest 10.9 s. That run lacked rule 11, and the copy that a rescue now gets at 6 s. At 12,000, which had that copy, **the others' p99 was 0.37 s, and 15 rescues of 2,415 were late**, the slowest at 12.0 s. Some payments had not reached the slow builders after 15 s. So the census still fails at both sizes, although nothing collapses.

Rule 11 is meant for those rescues, since the six were still offered 15,400 packets for a room of 13,100, and 6,000 of them were heartbeats. **No large run has measured it.** Nor have `reorg` and `partition` been run, or `cut` and `censors` above 300 nodes.

| Other troubles | f7429a71 | Now |
|---|--:|--:|
| `cut`, 100 nodes: the slowest payment | 10 of 67 never | 4.8 s |
| `cut`, 300 nodes with 40 builders at 300 tx/s: the slowest payment; carried rescue | not run | 6.2; 6.2 s |
| `censors`, the same | not run | 2.9; 1.8 s |
| `herd`, 60 nodes: the last of 15,000 closes, with one of the four swallowing | over half late, in an earlier trial | 3.5 s |
| `hostile`, 24 nodes: p99 with and without the courier | 5.9; 4.9 s | 4.7; 4.9 s |
| `islands`, 24 nodes: the slowest | 5.1 s | 3.8 s |

`one-honest-peer`, `one-honest-relay`, `droppers` and `bad-builders` at 24 nodes were within 0.03 s of what they had been, or quicker.

## What failed

- **Retries that enter by one builder still fanned out.** With all builders slow, each of eight copies was new to a different builder, which passed it to 39. Packets for carried rescues rose from 956 to 7,460, and for payments from 2,664 to 5,079. With all copies entering by the same builder, and none passed to a swamped one, they were 2,719 and 2,866.
- **The recovery brought a second wave**, from tries that had been dropped while the builders were swamped. Using one carrier once any has answered, and batching retries among strained builders, took the rescues' part of it from 4,928 to 2,236.
- **Two carriers at the first retry**, as the trial had, made a payment behind censors take 4.7 s where it had taken 1.8. Since all copies now enter by one builder, all carriers are tried at once.
- **Small networks got slower** without rule 9, and failed four tests. Among three builders, passing on saves nothing.
- **A paused builder sends no late heartbeat**, so it never counted as busy, and got 283 copies for 60 payments. One whose heartbeat is overdue is now spared too.
- **We meant to delete the probes of a link that is read slowly**, and the lags that carriers' junk goes by. Tests of floods depend on the lags, and we did not try the probes. So the crate has fewer timers, and no fewer lines.

## Open at that time

- **All builders at half of their need** recover, but not cleanly. Among 1,000 nodes no queue was left 5 s after, and the catching up then filled one again. Some rescues took over ten seconds. A simulated link that has lost a packet sends only 14 kB in each round trip until it has caught up, which is about what a link between builders carries. That may prolong it, and was not tested.
- **A builder carries 21,800 packets in an exit among 12,000**, and the aim is 15,000. Heartbeats take 6,300, gossip 4,000, and first dials for rescues about 2,000.
- **A slow builder is asked for heartbeats six times as often** in the 5 s after it recovers, and catching up by gossip then takes it to 39,500 packets.
- Late builders and colluding carriers together can make a node without a courier late, since it then keeps to a carrier that has brought an answer.

## Earlier trials

A throwaway census was first checked against 90 real nodes with ten builders at 300 tx/s. A builder's messages a second were 1,470 when calm, 1,570 in an exit and 2,260 after a reorganization, and the census gave 1,410, 1,600 and 1,910. Its packets were 15 to 40% too high. It lacks attacks and the relays' gossip. It skipped the checks of builders' signatures, where ours remembers their answers.

At 12,000 nodes it gave a builder 7,700 packets a second when idle, 24,000 when calm, 28,800 in an exit and 40,700 after a reorganization. The floor is about 5,000: 1,250 for all bytes once, 2,300 for direct offers with receipts, and 1,600 for a heartbeat on each link in 12 s. So the steady load was not what failed.

The other ways were only computed, without queues. *Hostile* means that ten builders, or a fifth of the relays, swallow.

| Way | p99, s: calm; hostile | A builder's packets | Verdict |
|---|---|--:|---|
| **Direct links, and builders repair** | 0.17; 0.17 | 2,300 | Chosen. No third party is in a rescue's way. |
| Direct, with credits | the same | 2,300 | One credit in each heartbeat allows 8,000 more packets, and every old rule stays. |
| The three nearest builders pass on, in batches of 50 ms | 0.22; 0.95 | 3,100 | More packets, although it cuts links eightfold. |
| A signed stream of gains and losses | delivers nothing | | Every node reads 1 MB/s more, and peers can withhold it. |
| UDP; QUIC | 0.17; 0.17 | 1,100; 2,300 | Neither stops retries, and both need new defences. |
| Three of 200 aggregating relays | 0.29; 0.37 | 6,300 | Too few packages share a batch, and attackers can join. |

A trial of 270 lines had rules much like ours, but stopped retrying once most builders had answered, and let payments wait while most were busy.

- **Its first version held at 1,000 nodes and collapsed at 12,000**, probably because nodes without a courier searched for each record.
- The second held at 12,000. The other 34 went from 20,800 to 24,700 packets, and kept a p99 of 0.29 s. None of 2,810 packages was late, and 11 of 192 payments were.
- **It did not recover when all builders were slow.** Among 1,000 nodes, 16 of 34 had queues 17 s later, and retries were 14 times the first copies.
- By reasoning, it would also have left the 19 of builders cut 21 from 19 without payments, and been late behind two censors. So ours goes on to 95%, and tries every 1.5 s.
