# A builder behind a narrow network

**The problem.** In [the rehearsal of 312](rehearsals-with-faults.md), six builders of 40 were capped at 20 Mbit/s each way for 15 s. Rescues took up to 9 s to reach them, and payments 13. Since 95% allows two slow builders, that was the whole run's p99.

**We expected a long queue, and it was a short one.** In every second of the cap some rescues still reached builder 7 in 0.1 s, while the median took 2 to 4.5. Its host sent 300 to 760 segments a second again, where it had sent 5.
So packets were dropped, and TCP's waits made the delay. [The rules for full builders](full-builders.md) had been made for the simulator's queue of 2 s. They also left gossip 128 KiB under way from each of 50 peers, and the feed to four followers.

## The rules

1. **A builder asks the kernel.** `TCP_INFO` counts the segments that it has sent again, and those that came out of order. If over a third of its fellows' links show either in two quarters of a second running, its network is full. Late heartbeats still show a long queue.
2. **It is then *narrow*, unless a third of the others say that they are full too.** It passes on no payment, dismisses its followers for 30 s, sends no audits, and gives each peer a sixteenth of its offers. Its fellows hear at once, and send it only rescues.
3. **It fetches payments within one window for all peers**, in the order of their offers if they make the next block. It tells relays to offer it nothing. The window starts at 192 KiB, loses a quarter whenever a sixth of the fellows lose packets, and otherwise gains an eighth.
4. **A flood is no reason.** Losses count only while payments are an eighth of what comes, and the window narrows only while it brings a quarter.

    unshare --net --mount lab/tools/narrow-builder target/release/ferro

## What a builder's bytes are

Builders now count them by errand, in `ferro_builder_received_bytes_total` and its twin for what is sent. These are kB a second, in and out, without what TCP and the records add. The cap leaves 2,500 each way.
The census has the exit, but no attack, no block and no feed. The storm is the median builder in the second minute of the next rehearsal, at aa90ade1.

| | Census of 312 | Of 12,000 | The storm |
|---|--:|--:|--:|
| Payments, passed on once | 993; 946 | 927; 904 | 1,241; 1,122 |
| Their signed answers | 108; 217 | 423; 857 | 127; 260 |
| Couriers' offers and receipts | 236; 4 | 240; 9 | **1,645; 1,434** |
| Carried rescues, three copies of each | 200; 125 | 236; 25 | **760; 521** |
| Their signed answers | 35; 88 | 8; 64 | **309; 733** |
| Questions and checks | 10; 8 | 37; 36 | 230; 162 |
| Heartbeats, asked for or not | 18; 35 | 42; 379 | 32; 88 |
| Gossip's names | 253; 249 | 389; 388 | **1,023; 1,887** |
| Gossip's fetches and pool sync | 189; 155 | 154; 168 | 535; 669 |
| The feed; blocks | | | 0; 4,360 and 39; 1,276 |

**About a third of what came in the storm was an echo**, by the bold rows of delivery. The ladder's hidden pin is submitted at all 40 builders, five times a second, and is outbid at once. Each builder saved it, and offered it to its 39 fellows in every round until the next block.
Those paused its links for the waste, so it tried carriers too. No census had a client at a builder, and we had guessed at the bump loops. Hence:

5. **One of many builders sends nothing again while a rival keeps it out of its own pool.** Gossip shows its fellows that rival. That [proved false](bugs/local-pin-silences-a-builders-own-package.md), and it now only skips every other round.
6. **A builder whose payments have waited for its processor for 1.5 s sheds too**: followers, audits, and the offers to and from relays. None begins while a third are strained, since relays need some to follow.

## What each gains

| One run each, on real processes of a crowded machine | Before | After |
|---|--:|--:|
| Rule 5, among 12 builders: a builder's offers a second | 644 | 56 |
| Their kB a second; its main loop's share of a core | 627; 0.30 | 56; 0.07 |
| Rules 1 to 4: packets lost on the way in, once the cap has lasted 2 s | 10 to 25% | 0 to 6% |
| The p99 of the exit by courier; without one, s | 0.98; 1.44 | 0.78; 0.54 |
| Payments: the p99, s; those over ten seconds, of 270 | 10.5; 6 | 3.5; 0 |

The last three are of `--builders 10 --relays 5 --rate 1000 --exits 80 --mbit 4`, where the builder had been receiving 5. The cap is a third of that run. At 5 Mbit/s the p99s were 0.30, 0.29 and 0.96 s. Rule 6 has only its unit tests.

**Two later runs at 4 Mbit/s failed**, with 25 late payments and with one. In both the host was full, and a save took up to 11 s, so their times mean little. But in the first the narrow builder lost up to 28% of its packets, and passed on 0.4 to 1.7 MB/s of rescues.
We infer that a relay without a courier used it as a carrier. So it now has a 64th of its budget for passing on. The second run had that rule, did not need it, and met a block during the cap.

**Rules 1 to 4 alone did not save the next rehearsal**, whose p99 by courier was 5.4 s. All six noticed the cap, but the echo and the names took the whole of it. And their windows were shared among 126 links, so a fellow had 2 kB, and they fetched 30 kB a second. Now only fellows share it.

## After the run of 7,404

[That run's](run-of-7404.md#narrowed-builders) six stayed full for the whole cap. They fetched 59% of the traffic, and eight rescues seemed never to arrive.

**A full link starves its busiest senders.** All eight came from the three nodes that sent most rescues. We put 24 plain TCP senders of 900-byte messages behind a shaper of 4 Mbit/s and 80 ms, which datagrams kept full for 15 s.

| Seconds to arrive: the median; the worst | One message a second | Ten |
|---|--:|--:|
| Segments of up to 60 kB, as between the run's hosts | 0.21; 2.9 | **6.4; 14.1** |
| `TCP_MAXSEG` of 4,096 | 0.32; 8.6 | 4.6; 13.7 |
| Of 1,400 | 0.21; 2.3 | 3.6; 8.0 |

What waits is sent again as one segment, which a queue of bytes has ever less room for. Small segments are no cure, and were not kept. Such a rescue had one more copy, after 6 s, and gossip was too far behind to bring it.
We infer that this befell the eight, since the run kept no record of single links. The director's own orders to its posts crossed that link too, so it may have overstated their times.

**Much of the load was still the echo.** In a rehearsal a healthy builder sent 147 retries a second, with 4.3 packages of its own. Rule 5 had spared only parcels that every fellow had answered, and some fellow is always slow.

7. **Rule 5 holds from the first offer on**, and ends the retries too.
8. **A builder asks a spared fellow before it sends it a package of its own.** That costs such a package a round trip. Nobody sends a congested builder a long shot.
9. **A narrow builder relies on four fellows**: the three nearest that are not narrow, and each of the others in turn. Those offer it everything at every tick, and share its window. The rest offer nothing, and are asked for no pages.
10. **The window also narrows while most heartbeats are 40 ms late.** Links that carry only heartbeats show too few losses, and a queue can stand without any.

These are single runs of `narrow-builder --builders 12 --relays 5 --rate 1000 --exits 80`, on a crowded machine. The builder had been receiving about 5 Mbit/s. No client calls a builder there, so they show rules 9 and 10 together, and say nothing of 7 and 8.

| Mbit/s; seed | | The exit's p99 by courier; without one, s | Payments' p99, s | Late |
|---|---|--:|--:|--:|
| 4; 2 | Before | 0.64; 0.59 | 8.6 | 0 |
| | After | 0.56; 0.75 | 2.9 | 0 |
| 3; 1 | Before | 1.27; 1.39 | 11.3 | 27 |
| | After | 0.56; 0.72 | 9.2 | 0 |
| 3; 2 | After | 0.82; 0.60 | **11.8** | **27** |

In the last, rescues and names took 220 of 375 kB a second, and payments got a third of what they needed. The window then took 3 s to grow from 16 kB to 67, on a free link. Quicker growth was not tried.
One more run from before, beside two compilers on its cores, had 14 late and 18,147 untimed transactions undelivered at its end. We did not trace it.

The simulator tells of no loss, so rule 9 never acts there. Among 1,000 nodes its counts were the same as before, for the 30 s of `some-slow` and the 15 s of `all-slow` that we had time for.
`BATCH` was left alone. By arithmetic, twice as long would save about 1,200 packets a second of 18,400, and put the farthest receipts past a payment's first retry.

## What failed

- **Fetching the best first** kept rescues to 0.7 s, and left the cheapest payments for 14.8 s. So all that makes the next block goes in its order.
- **Narrowing for late heartbeats too.** Behind queues of 2 s every builder took itself for the only one, and all dismissed their followers. Now only losses count.
- **Pacing or receive windows in the kernel** were not tried. With segments of 60 kB a window cannot be small, and a fellow's rescues share a connection with its payments.

## Open

- A narrow builder drops the payments that enter there until their carriers hear of it, which takes up to 9 s among 12,000. Gossip or a retry then brings them. Heartbeats could name the fellows that are spared.
- It still serves blocks and pool sync, in bursts that overflow a short queue.
- The simulator's line counts packets and tells of no loss, so only `narrow-builder` and the rehearsals try rules 1 to 4.
