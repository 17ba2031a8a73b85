# A full builder sheds all but rescues

**The problem.** [One schedule of retries](retries.md) stopped six slow builders from taking the others down, but not from being late themselves. Among 12,000 simulated nodes a builder needed 21,800 packets a second. With 60% of that it was still offered 15,000 for a room of 13,100, so its queue dropped a packet in eight. A rescue that is dropped twice takes 10.8 s.

    ferro sim census --nodes 12000

Two things kept the load up. A third of it had nothing to do with the traffic. And nobody knew in time: a queue of 2 s fills in three, while a heartbeat came every five.

## The floor

A builder's packets a second in the exit, among 12,000. Each rule bears on rows of its own, so they show what it gains.

| For | Before | Now | By rule |
|---|--:|--:|---|
| Heartbeats | 4,003 | 1,972 | 1 saves 2,360, of which the period is 1,440. Rule 6 costs 330. |
| Asks and their answers | 2,276 | 1,923 | 1 |
| Dials | 1,620 | 0 | 2 |
| Gossip, with greetings | 4,051 | 2,476 | 2 and 4 |
| Patient answers | 2,775 | 1,916 | 3 |
| Checks | 422 | 0 | 5 |
| Rescues, payments and questions | 6,647 | 6,635 | |
| **All** | **21,799** | **14,921** | |

The first five seconds take 15,900, and the worst five after a reorganization of six blocks 20,137. Seed 2 has 15,060. The aims were 15,000 and 20,000. That peak has 2,470 for checks and 1,700 more for heartbeats, and is over in the next five.

1. **A listener gets a heartbeat when its last is a period old.** That is 7.5 s among 9,600, and a change still goes round in five. An answer to an Ask counts, and a heartbeat rides along with any receipt.
2. **No link for rescues is dialled to a crowded builder** until the main link has been slowed down, or has 16 requests open. Most nodes have one rescue in minutes, which went by the main link anyway. Forty dials followed it.
3. **Statements are signed in lots of 16.** One tree for 1,200 put 176 bytes into each, and each crosses a builder's network three times. The 190 more signatures a second cost 0.4% of a core.
4. **A builder offers each fellow a quarter of what it has**, in heavy traffic among 24 or more. Delivery has brought nearly all of it, and ten fellows still name the rest.
5. **Nobody asks a crowded builder to vouch.** Its heartbeats do that.

## The shedding

6. **Builders hear each other twice a second.** One that hears most others late is *congested*, and says so for 12 s if that lasts 0.6 s. A stall of its own is over sooner.
7. **A congested builder passes on no payment, and answers no retry and no question.** Those answers cross its queue four times, so they were too late to save a retry. Gossip takes the payment. If most builders are congested, payments go on until they are 1.5 s late.
8. **One that says so is spared**: it is no entry, is asked nothing, and relays pass on no Ask for it. It beats 2 s less often.
9. **While most say so, builders ask each other a quarter as much**, and a rescue that some have answered gets no second copy for all.
10. **Urgent messages beyond 2,000 a second go in the batches.** One rescue that enters at a builder makes 78. This was a wrong guess at the bursts below, and no run has shown a gain from it.
11. **In a large network a search spreads only from its source's neighbours.**
12. **Nobody searches for a payment while most builders say that they are congested.**

| Six slow among 12,000, seed 1 | Offered to the six, for their room | Dropped, a second | Late rescues; the slowest, s | The others' p99, s; growth |
|---|--:|--:|--:|--:|
| Before | 15,065 for 13,100 | 1,958 | 5; 10.5 | 0.38; 21% |
| Rules 2 to 4 and 6, and parts of 1, 7 and 8 | 11,929 for 9,800 | 1,928 | 0; 9.0 | 0.44; 18% |
| Rules 1 to 8 | 10,560 for 8,800 | 779 | 0; 8.0 | 0.31; 16% |
| The same with the feed | 10,548 for 8,900 | 728 | 0; 7.8 | 0.18; 12% |

The others' p99 was decided by bursts, in which one healthy builder got up to 10,000 urgent parcels in a second. The last run had none by luck, and seed 2 had several. In its trace, 83,600 of 85,600 urgent requests that were for many builders were [searches](bugs/search-floods-a-large-network.md) of three hops or more, and rules 11 and 12 are for them. The commit "Try ten ways to spare a builder's network" has a switch for most rules, but there was no time to run each alone.

| Six slow among 12,000, seed 2 | The others' packets: before; at worst | The others with a queue | Late rescues; the slowest, s | The others' p99, s |
|---|--:|--:|--:|--:|
| Rules 1 to 10, stopped after 20 s | 15,103; 19,935 | 1 | | |
| With rules 11 and 12 | 15,103; 16,598 | 0 | 0 of 2,493; 7.8 | 0.18 |

Payments still take up to 14 s to reach the six. No third seed was run.

## The other troubles

One run each, of seed 1, at 3,000 tx/s unless it says otherwise. None but `censors` had the end of rule 7, and none had rules 11 and 12.

| Trouble | Nodes | The slowest rescue; payment, s | Verdict |
|---|--:|--:|---|
| `reorg` | 12,000 | 0.22; 0.47 | In time |
| `partition`, from the healing, with rules 1 to 8 in part | 1,000 | 2.7; 2.7 | In time. The healing takes 80,000 packets a second for 5 s, and that run had no limit on them. |
| `cut` | 300 | 1.3; 6.3 | In time |
| `censors` | 300 | 1.8; 6.4 | In time |
| `herd`, at 100 tx/s | 60 | 3.3 for the last close | In time |
| `all-slow`, at 100 tx/s with 20 builders | 100 | 8.9; 12.4 | No rescue is late, where 54 were. Two builders ended with a queue, where 19 did. With the search's fix and all later ones, none does. |
| `all-slow`, without rules 9 and 10 | 1,000 | 13.3; over 15 | **64 of 2,074 rescues were late**, and 12 builders ended with a queue. |
| `all-slow` | 12,000 | stopped | **All 40 had queues ten seconds after.** Urgent parcels took up to 22,000 packets a second, probably searches. |

On real processes, `stress_model.py --relays 40 --queue 2 --room 1.5 --narrow 3 --fault squeeze:15` **had drained in two runs of three**. In the third all queues stayed at about 2 s for the minute that followed, with four retries for each first copy. The program from before these rules drained in two of two. Little here applies to three builders, but we have not shown that it is not to blame.

**So the recovery of builders that are all full is open**, and has no page among the bugs, since it has no test that fails. A source tries again every 1.5 s however late the builders are, and carriers drop those tries only from 1.5 s of lateness. Queues can settle there. [The next section](#when-all-are-full) has what was done about it.

Not run: `tools/storms`, `ferro bench --hostile`, and the herd on real processes. `crates/delivery` has 9,439 lines and 56 spans of time, where f7429a71 had 9,065 and 56.

## When all are full

The repeat among 12,000 failed: 165 of 2,173 rescues were late, and all 40 builders ended with a queue. Among 100 nodes the test passed only by its seed, and seeds 3 and 4 ended with nine queues.
There the recovery was mostly small packets: full batches on every link, an offer for each transaction, and the answers to retries. So while most builders say that they are congested:

13. **Batches are 300 ms apart**, and the answers to retries go in them.
14. **A builder's gossip has one turn at a tick**, and does not hurry.
15. **A retry that gossip has already brought is not passed on whole.** Eight carriers' copies had each seemed the first. Questions are passed on a sixteenth as much, where rule 9 had a quarter.
16. **Nobody asks for heartbeats through every peer**, from when a third say so.
17. **A builder stays swamped until it is no longer busy.** Retries had held queues at the 1.5 s from which they are dropped. This holds however many are congested.

| `all-slow` among 100, as they were added | Seeds that drained | Seed 1's packets in the last 5 s, for a room of 2,700 |
|---|--:|--:|
| Before | 0 of 4, after a slight change elsewhere | 2,597 |
| The first parts of 13 and 15, and 16 | 2 of 4 | |
| 14 | 8 of 9, on two commits | 2,583 |
| The rest of 13 | 5 of 5 | 2,405 |
| 17 | 2 of 3 | |
| The rest of 15 | 4 of 4 | 2,076 |

**Among 12,000 it still does not drain.** With all but the last two rows, 39 builders had a queue ten seconds after, and we stopped the run there. Asks took 7,900 packets a second, down from 11,200, where the calm has 1,900.
We infer that most are on couriers' own links: one that has brought no heartbeat for 12 s must be asked on again, and the full queue had dropped two packets in five. Sources also learn too late to stop their payments' retries.
Heartbeats that name the spared builders would tell them within a second. The calm before it took 14,927 packets a second, and 15,737 in its first five seconds. No other trouble was run again at that size.

**`stress_model.py` drains more often, and not always.** Without rule 17, one run of three drained. With it six of seven did within 25 s, and four within the 15 that are asked. The seventh still had its queues after 30 s.
Between 0.5 and 1.5 s of lateness, a payment's answer is too late to save a retry, and the retry is not dropped.

`crates/delivery` has grown to 9,967 lines, so that aim is missed too.

## Wrong guesses

- **We expected the slower heartbeats of the last page to cure the late rescues.** They took 15 down to 5.
- **A lower floor makes the gate harder**, since the room is 60% of the need, and what was cut could have been shed. The first rules left 11,900 packets for a room of 9,800.
- **Leaving payments to gossip whenever a builder is congested** made one take 9.8 s in `censors`, where all heartbeats are a second late and ten builders withhold. Hence the end of rule 7.
- **Rule 7 among three builders kept their queues full**, in five runs of six of `stress_model.py`. Nobody there stops asking, so what was dropped came again. Rules 6 to 12 are for more than eight.
- **Keeping a congested builder's gossip from hurrying** saved a tenth of its packets among 100 nodes, and drained no more queues. It was not kept.
- **We thought the census was held up by one thread.** It uses all that it gets: 22 minutes of CPU for 12,000 nodes in a release build, and 32 without LTO. Its profile is flat, with no function over 7%, since each event finds its node's memory cold. A scan of the builders that was quadratic took 40% of the first seconds, and is gone. So it is hardly faster.
- **The census dropped samples.** A time to the 34 was recorded only if it came before that to 95% of all, which left out a calm quarter. All are recorded now.

## Not tried

- Each heartbeat could name the fellows that its builder spares. A node would then learn of a congestion in under 3 s, and not in up to 9. Until it does, it goes on asking: 1,000 packets a second.
- Lateness could be read from statements' stamps, which cost no packet. A spared builder signs none, so heartbeats were needed anyway.
- The probes of a link that is read slowly stay. Five tests of floods need them.
