# A node that is behind must do less for each transaction

*Since replaced by [slow gossip](slow-gossip.md) and [the scheduler](scheduler.md). The best offers still go first.*

[The hostile tail](hostile-tail.md) left a congestion collapse. Around blocks the two attacked builders get 20 to 40% of a core, and
they answered by downloading everything two to four times. **The collapse is gone. Gossip alone meets its goal. The other paths and the gate on ordinary transactions do not.**

All figures are real, from `ferro bench --hostile` on 32 cores. The steps below are one run each, built with 16 codegen units and temporary
probes. The host's speed changed between runs, and other work on the node landed between them, so only large differences mean anything.
The counts of second copies are far steadier than the times. Summaries of all runs (`070efa2:results/hostile/being-behind.txt`) are kept.

| Step | Host's wait for cores, s | Worst p99: courier | gossip | `sendrawtransaction` | Ordinary late | Most second copies a second at an attacked builder |
|---|--:|--:|--:|--:|--:|--:|
| Before | 47 | 1.07 | 4.1 | 5.2 | 0 of 783 | 11,300 |
| Before, with `job_niceness=10` | 10 | 0.86 | 2.3 | 5.6 | 10 of 808 | 14,700 |
| Reading first, and a window that the best can overtake (ee64dc7) | 53 | 1.76 | 5.8 | 6.7 | 85 of 817 | 24,500 |
| Reading first, and a quota | 60 | 2.02 | 2.8 | 4.8 | 32 of 782 | 11,200 |
| And a first fix for vacancies | 5 | 0.76 | 1.8 | 7.9 | 54 of 769 | 11,600 |
| And offers left unread, few pages, and second copies that shrink the quota | 37 | 1.30 | 2.5 | 3.3 | 26 of 811 | **1,500** |
| And the last three changes below, on an overloaded host | 307 | 6.6 | 5.2 | never | 279 of 1,066 | 1,500 |

The release build of 263f2c2, three runs in a row (raw: `070efa2:results/hostile/263f2c2.txt`). No rescue was late, and all three failed the gate on ordinary transactions.

| Host's wait for cores, s | Worst p99: courier | gossip | `sendrawtransaction` | Ordinary late | Longest turn, ms | Switch, s |
|--:|--:|--:|--:|--:|--:|--:|
| 12 | 0.49 | 1.16 | 3.16 | 8 of 774 | 38 | 3.4 |
| 90 | 1.60 | 1.90 | 3.68 | 14 of 778 | 24 | 3.8 |
| 43 | 0.94 | 1.18 | 3.62 | 27 of 786 | 20 | 3.9 |

## Where the queue stood

**It stood in the sockets.** A turn gave the links 2 ms, and chosen and gossip links had twelve parts in 21 of that. The probes showed the classes at exactly
their weights, so all were saturated, while the intake's queue was empty. Pushed rescues waited there with everything else, and unread answers looked late.
Links that we chose or that have brought fees are now read before the node's own work, and strangers after it. An inbound gossip link earns that place as a courier does.

**Then it stood in the intake, which was worse.** A delivery that waits half a second is asked for again, of every peer that offered it. Our first cure narrowed
the window and let whatever paid more than the window's mean overtake. Cheap deliveries lingered and kept the mean low, so nearly everything overtook.

**Now it stands in the queues of offers.** Each peer has a quota of open requests: what its verdicts get through in
one answering time and a tenth of a second. Two simpler signals failed in the unit test of overload. A queue that never empties is also what a busy verifier looks like,
and lost a tenth of the throughput. Timing rounds of verdicts swung between 8 and 1,300 requests. The first real quota also grew on second copies, since those are dropped so quickly.

Behind a long queue, an offer is not even looked up until its turn comes. That took the cost of announcements at a starved builder from up to 14% of a core to 2%.

## What else the probes found

- **A bump of 100 sat started a full sync with every neighbour**, which took up to 29% of the flooded builder's core. Its parent had 1,400 inputs, and
  we gave up remembering vacant coins at 512 before asking whether any had become cheaper. We now remember transactions, and count coins last.
- **Listing pages for others** took up to 29% after the reorganization. A node that is behind lists twenty full pages a second.
- **Putting off the node's own work also put off its tip.** The switch went from about 3 s to 5 to 7 s. A block's work is now never put off.
- **Rescues waited up to a second inside the intake.** We think that the order by size put their real signatures behind ordinary payments. Among gossip links the offered feerate now counts too.
- **A flooded wallet's node took up to 1.6 s to acknowledge.** We think that it was the kernel's queue of 3,000 unfinished requests. When that is long, [they are closed unread](../crates/rpc/src/accept_queue.rs).

None of the last three was measured by itself.

## What is left

- The machine still runs out of cores. A builder with a fifth of a core takes 2,000 transactions a second of 3,000 and more, so some of median feerate are late. Taking the best first makes those later than before.
- On the overloaded host, some couriers' packages reached the flooded builder after 15 to 65 s, on links without credit. We suspect a sender that gave up a slow link, and whose
  handshake then stood behind the flood. The proven classes had five sixths of the reading then. We cut that to seven tenths, and did not confirm the cause. [It was found later](dialling-again.md).
- The longest turns are longer than the 12 to 19 ms of before, at the spared builder too. The count starts before the pools are filled. We did not find the cause.
- Lower priority for jobs made no difference that we could tell from the noise, in two pairs of runs.
- A chosen peer that stops answering in time still has its window closed, whoever is to blame.
