# The feed

**Problem.** 12,000 nodes on 2,048 cores means 52 relays on each host of eight, and 20 fitted. Two rounds of local tuning had gained nothing. A profile of relays without wallets showed why: of 18.5 µs for each transaction, 5.9 went to keeping track of who has what. Each was offered 7.5 times, and entered six tables or queues besides the pool's.

**Design.** A relay follows one peer, which sends it what its own pool took, in batches. Its other peers only audit that, late and in bulk. Offers stay for whatever no feed brings, and a relay returns to them whenever it has a doubt. Every relay still makes every check. [A later page](overdue-offers.md) changes which offers remain, and what an overloaded relay does.

## Starved relays

The first version was taken out again, because two of the simulator's tests in `scarcity` failed with it. In the first, 513 of 1,105 packages were late, and relays answered that they were catching up.

Offers obey windows, which narrow after a stall and shut while a node that is behind connects a block. Batches had none: a slice of 120 packages took such a relay 1.4 s, and no block went first. Now **a slice of the feed is no larger than those windows**, and is shut when they are. None of 1,094 was late then, and the p99 was 1.3 s. We changed both at once, so we cannot say which mattered more. We did not try returning to offers whenever a node is behind: every crowded host is, at every block.

## Crowded hosts

The first rehearsal with the feed had 52 relays on each host of eight cores, in the storm. The hosts saturated while the pools were filled, and stayed so. Of 21 relays that were sampled, six had a feed. The others had each had 3 to 6 million offers in 130 s, and held at most half of the pool. **Every defence turned an overload into more work.**

| Then | Now |
|---|---|
| A relay without a courier, one in five, took no feed. It offered everything to all its peers. | It follows like any other, and also takes offers while its carriers bring no receipts. |
| Peers that answered late counted as a siege, which ended the feed for the whole subtree. | A doubt only adds offers to the feed, and not while the node is behind. |
| So did 2 s without a stamp. | That is a doubt too. The upstream is left 2 s later, if there is another. |
| A backlog of 6 s was dropped. | It may be 20 s old, or have 32 MiB. |
| Audits waited 2 s, and then fetched what was in the backlog. | They wait for all but its signatures. |
| What an audit found was offered to everybody. | It goes into the relay's own batches. A relay that is behind offers only 64 a second of it for each link. |

These were made together from that run's metrics, and no run has measured one by itself. In the next rehearsal the feeds held. Calm hosts were 26% idle, but in the storm they were still full, and after a reorganization pool sync was their largest cost.

At first no find was offered at all, and then [nothing crossed between two feeds](bugs/nothing-crosses-between-two-feeds.md). The figures below are from before that fix, which doubles the audits.

**A herd is spread by each relay, and not by the builders.** Packages with costly signatures wait in a line of their own, as long as that host needs, while payments pass them. A fixed rate at the roots would suit one kind of host, and starve a network in which all signatures are real. An upstream is not blamed for a miss until it has had four more seconds, and hardly at all for costly ones while it brings others. We first had audits wait for that line too, which fetched nothing twice. But an upstream could then put them off for a minute, with signatures that only its follower accepts.

## Figures

`lab/tools/dense-relays --relays 15` ran release builds side by side, with seeds 9401 to 9403. The relays had two cores and all else three, on a machine with four to seven times more work than cores.

| f7429a71; the feed with that day's pool and links | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Calm: a relay's core | 0.066; 0.043 | 0.065; 0.043 | 0.059; 0.038 |
| **As a share** | **0.65** | **0.67** | **0.65** |
| Share of the builder's transactions taken | 0.94; 0.99 | 0.84; 1.00 | 0.97; 1.00 |
| Segments a second, with two builders | 197; 61 | 213; 59 | 186; 56 |
| Storm: a relay's core | 0.064; 0.060 | 0.057; 0.064 | 0.056; 0.057 |
| Share taken | 0.56; 0.97 | 0.38; 0.70 | 0.58; 0.92 |

**The aim of 0.55 was missed.** The feed's own functions are about 4% of a relay's profile. The rest is hashing, copying, the pool's indexes and the chain's store. The storms prove no ratio: their traffic reached only 1,200 to 2,000 tx/s, and the old relays took half of that. Forty builders were not run.

`ferro sim feeds` and `hostile-feeds` start from cold, and time payments from when 95% of the builders hold them. In the second, a ninth of the relays are hostile upstreams that claim the best route, and strangers ask for every root's slots.

| Seed 1 | Lag in s: p50, p99, most | Hops: mean, most | Fed at the end |
|---|--:|--:|--:|
| 12,000 nodes with 40 builders, at 5 tx/s | 0.41, 0.87, 1.3 | 4.7, 10 | 100% |
| The same, hostile, with a block after 20 s | 0.69, 2.0, 4.0 | 4.1, 11 | 99.9% |
| 200 nodes with one builder, at 3,000 tx/s | 0.69, 1.1, 1.3 | 3.5, 5 | 100% |
| 160 nodes with three, hostile, at 20 tx/s | 0.41, 5.3, 6.8 | 2.7, 5 | 100% |

The first row is of the feed before [the changes for crowded hosts](#crowded-hosts). In the second, 621 upstreams were left for junk and 52 for withholding, and none yet for stalling. Its thin traffic probably lets offers bring more than they would at the peak, so the last row says more of the audits.

## One honest peer

`ferro sim one-honest-peer` begins its siege while the nodes have feeds. With 120 nodes, 20 tx/s and 6 s, the rescues' p99 in seconds:

| | Seed 2 | Seed 3 |
|---|--:|--:|
| Without the feed | 2.3 | 2.6 |
| With it, and a source that waits for its feed only once most builders hold its payment | 4.0 | 5.8 |
| Also echoing offers for 10 s, quicker waits, and offering audits' finds at once | 4.0 | 5.9 |
| The same, and hurrying while any peer is late | 10.8 | 5.9 |
| Instead, a besieged node leaves nothing to feeds, and offers again what it had | 3.1 | 3.0 |
| Instead, builders offer on all that gossip brings them | 2.7 | 3.3 |
| All of those, and two late peers count as a siege | 2.3 | 2.6 |
| **As built** | **2.8** | **3.9** |

We guessed wrongly that the waits at each hop were the trouble. The honest paths led through builders, which offered nothing to a relay that followed another. A run of 14 s had been late for that reason, at 10.9 s.

**So the first seconds of a siege are still slower than without the feed.** The row that closes the gap was not kept. Two peers are late at every block on a crowded host, and builders would serve payments to a hundred relays.

Three holes showed on the way, and each has a test. A builder's names left out what it had listed and not yet sealed. A relay that lost its feed heard nothing from the peers that had dialled it. And what an offer and a batch brought in the same slice was offered to nobody, which the throughput benchmark's sinks probably showed once.

## Open

- Free identities can take a relay's six slots, if they come first. Those who would have followed it look elsewhere, or take offers.
- No relay moves to a nearer upstream. The trees were shallow without that, and a liar would draw relays that had a good one.

## Earlier trials

A throwaway prototype had a fixed upstream and no defences. It ran beside f7429a71 on the same cores. Like runs differed by a fifth, so compare only within one.

| µs for each transaction | Calm | Storm | Calm, prototype |
|---|--:|--:|--:|
| Listing and sending offers | 1.6 | 1.7 | 0.2 |
| Reading offers, requests and verdicts | 2.1 | 2.0 | 0.35 |
| The intake's queues | 1.6 | 2.1 | 0 |
| Pool sync | 0.6 | 0.5 | 0 |
| Admission, and reading coins | 5.4 | 5.7 | 3.15 |
| Decoding, hashing and simulated signatures | 2.4 | 2.4 | 2.0 |
| Real signatures | 0 | 10.8 | 0 |
| Sockets, copies and cipher | 1.8 | 1.9 | 1.85 |
| The block | 1.9 | 2.7 | 2.0 |
| The rest | 1.1 | 2.0 | 1.05 |
| **All** | **18.5** | **31.8** | **10.6** |

| Each row includes those above | µs, two runs | Segments a second |
|---|--:|--:|
| f7429a71 | 19.5, 23.2 | 179 |
| Feed, audits, 56 KiB records, and pool sync thirty times less often | 12.4, 14.9 | 70 |
| A short path in the pool for lone transactions | 11.3, 13.9 | 70 |
| Staged reads of coins, and AES-GCM | 10.5, 12.3 | 69 |

The floor is about 2.5 µs: txids, simulated signatures, merkle trees, the cipher and the kernel's copies. A model that kept the pool as a log reached 3.7.

- A relay whose upstream sent nothing stayed five seconds behind, by audits alone, and cost 18.4 µs.
- **A feed that gave real signatures to the intake cost as much as no feed**: 33.7 µs against 32.5. Probably its packages were passed on late, audits fetched them, and gossip began to hurry.
- Hashing sixteen at a time gained 0.1 µs. An arena for transactions gained 0.5 at most, for 25 MiB. Sorting index pages lazily gained nothing clear.
- Batches that builders sign, as in Narwhal, were not built: relays would have to carry what is under their floors.
- In two storms the unpatched relays took only 45% of the traffic. Their ring had two links to builders, and had dialled both. So it was a stranger there, and shared the builders' time with the attackers. With such a ring, later storms took 47 and 58%, and thousands of requests to the builders timed out. Once the builders dialled the ring it took 75%, and the rest is about the attackers' bumps.

## What safety added

| The prototype | What could go wrong | As built |
|---|---|---|
| Believed its upstream's distance | A liar always wins, and full slots make loops. | Roots sign a stamp every 500 ms, which comes with its path. After 2 s without a fresh one, a relay takes offers. |
| Kept its upstream | One that withholds delays a whole subtree for good. | Audits that keep finding what it left out end that. A second such upstream within a minute counts as a siege. |
| Waited 3 s at each hop to offer anything | Too slow for the ten seconds | What came outside the feed is offered at once, within a budget for each link, and otherwise after 2 s. A node that is cut off from the builders takes offers too. |
| Muted all offers | A full upstream hides what is under its floor. | The stamp carries the path's highest floor, and the relay takes offers below that. |
| Had no meter | Split junk would flow down a tree without a bound. | Batches spend the same rates as offers. An upstream whose refused bytes pass the rate for pushes is left. |
| Rotated out peers that bring nothing | Those are the honest auditors. | Naming what the relay holds counts as useful. |
| Hid a payment for 1.5 s | The first offer would name its source. | Once most builders hold it, the source waits 4.5 s for the feed, and then passes it on in place. Its carrier waits 4. |
