# Rehearsals with every fault

**No rehearsal has passed, and nor did [12,000 nodes](run-of-12000.md).** The calm fits at 52 relays to a host, and the storm at 32. Nothing acknowledged was lost. [The run of 7,404 nodes](run-of-7404.md) followed these.
The last three sections here are of the rehearsal of 312.

These follow [the run of 4,624](large-run.md), which had no power cut and could not say why its builders fell behind. [`large-run`](../lab/load/README.md#under-attack) now makes the plan with its schedule of faults, and `large-report` judges every goal.

## What the apparatus decides

- **A fault counts as the hosts met it, and not as it was planned.** A host that is cut off times its own silence, and only that time is excused. The report misses a goal if a fault is not in the records.
- **The cut has a run of its own, a minute after the storm's traffic.** In one run its late packages would be among the storm's classes. The split attacks wait until it is over, since they leave every floor at 61 sat/vB and the cut would have no ordinary traffic.
- **A quarter of the builders are cut off too.** By the lab's rule every package is then cut off, so the survivors' are also timed to 95% of the builders on their side.
- **The narrow network is 20 Mbit/s for 15 s**, shortly before the reorganization, where the last run went wrong. We chose that before knowing that it is a third of what a builder then receives.
- **Stand-ins take the absent relays' wallets**, and their share of the exit. The 20 other rescues a second and the director's stay on the measured hosts, which is harder than among 12,000.
- **The timed rescues now have real signatures.** Until now only the director's and the herd's had, so no earlier rehearsal paid for the exit's 500 a second.
- **A host that loses power is held to its acknowledgements** of the last two minutes. Before, they were in no account.

## Do the faults strike when the schedule says?

The large run had no power cut, because its order came late. Network namespaces on one machine try the timetable, but not whatever makes faults on real machines, nor a real loss of unsynced writes.
So 18 small machines play the timetable with little traffic. To go on, the hosts' own records must show every fault within a few seconds of its time, and every record must arrive.

**They do.** [Each fault](../results/scale/rehearsals/39-small/goals.txt) shows in the hosts' records, on time or up to 11 s late, and nothing was late or lost. Two lines were missed, both through the trial's own sizes.
Its 15 relays were too few for a group, so no leader could lose power. And its blocks of 1.5 million vbytes were full of the director's rescues, which do not shrink with the rest, so 733 cheaper ones missed their deadlines.
The trial now has 20 relays, and blocks four times as large. [On one machine](../results/scale/rehearsals/39-one-machine/goals.txt), with 39 nodes on four cores that were 1% idle, the calm and the cut passed, and the storm starved.
Two more such trials starved likewise. In [the first](../results/scale/rehearsals/40-one-machine/goals-1.txt) a killed node still held its lock when its host started again, so three stayed down and the cut failed. The trial now waits for them, and [the second](../results/scale/rehearsals/40-one-machine/goals-2.txt) made every fault.

## Does the storm fit at 52 relays to a host, with the feed?

One machine cannot show 52 relays on 8 cores beside a tunnel, nor 40 builders that each have a network to narrow and power to lose. Those builders alone take 40 machines, so there are 55 small ones where there were 24.
Seven hold 52 relays each, with the wallets that they would have among 12,000, and two stand in for the rest. Every rescue, the exit and the herd have real signatures.
A first try plays only the storm and the cut, so that what it shows can be mended before the whole timetable is played. To go on, every goal must be met, with the relays' hosts 15% idle.

**It does not fit.** [The first try](../results/scale/rehearsals/432-first-try/storm.txt), of 432 nodes at 54d0b23e with a stale profile, failed, and we stopped it before the cut's end. The hosts of 52 were 1 to 4% idle in every minute.
Of 82,194 timed packages 409 were late, with 578 of the director's 13,185 and all but two of the herd. Nothing was lost, nor any of the 1,582 transactions acknowledged before a power cut, but 692 could not be asked about.

| What failed | Why |
|---|---|
| The median node had a full block after 39 s, and 171 nodes ended behind | [Main threads took 53% of a host, and signatures 23%](../results/scale/rehearsals/432-first-try/profile.txt). The tunnel took 10%, and the hypervisor 8%. Overload then made more work: 14 of the 21 relays that we looked at were without a feed, had heard 3 to 6 million offers, and fetched half of each block |
| The herd | Its largest operator was on such a host, and acknowledged the median close after 13.8 s |
| Rescues by courier took up to 13 s | 97% of the slowest waited for a narrowed builder. To the other 34, the p99 was then 0.53 s |
| Three builders fell behind the chain for minutes, and carried packages took up to 80 s | A builder's main loop was 67% busy, and a flooded one's 90%. Two of the three had a third of their cores stolen, and the third had been narrowed. Each went on reading 4,000 to 8,000 carriers' messages a second, while gossip's fell from 1,100 to under 260 and those of blocks to under 10. We infer that blocks waited behind couriers until they timed out, which 4f4569f3 mends |
| One wrong answer | The load's own fault: a wallet whose node was catching up turned to a group's follower. It now passes members over |

We first guessed that those builders were asking starved relays for their blocks. But they prefer each other, and the other 37 had the last four blocks within 9 s.

## How idle is a host at each density, and what else fails?

A second try at 52 would starve again, and say nothing of how far off it is. By the goal's own rule the exit may now have simulated signatures, and it has. The herd's and all other rescues' stay real.
Three hosts have 52, 44 and 36 relays. The director's rescues and the herd go to four hosts of 28, so that their failures are not those of crowding alone. The whole timetable is played, with the same faults.

**It missed [12 of 30 lines](../results/scale/rehearsals/312/goals.txt).** That was one run of 312 nodes on 56 virtual machines with 232 cores, at 65ca5c73 with a stale profile. A builder had 3 cores, or 4 if attacked.
The hypervisor took up to 48% of a machine, and a signature from 36 to 78 µs. Every fault came within two seconds of its time, and the leader's host was among those that lost power.

| Relays on 8 cores | 28 | 36 | 44 | 52 |
|---|--:|--:|--:|--:|
| Idle in [the calm](../results/scale/rehearsals/312/calm.txt) | 37% | 42% | 31% | 26% |
| In [the storm's](../results/scale/rehearsals/312/storm.txt) first minute | 10 to 25% | 16% | 4% | 2% |
| In its last three | 2 to 10% | 3% | 2% | 2% |
| In the run with [the cut](../results/scale/rehearsals/312/cut.txt) | 25% | 30% | 8% | 9% |

No density left 15% idle, with real signatures for the exit or without. Of 1.75 million untimed transactions none was lost, and 32 could not be asked about. No deadline was missed. The survivors' p99 in the cut was 1.1 s.

| What failed | Why |
|---|---|
| The calm's p99 by courier was 0.37 s | Two thirds of the slowest were at the hosts of 44 and 52, and 85% met a full host |
| 13,906 of the herd's 15,000 were late | None was refused. The operators' hosts were full, and so were three builders, where 95% allows two. The repair is too slow for a herd. [The trace](#why-the-herd-was-late) says how much of that is shown |
| 544 of the director's rescues were late | All but one were due in the 20 s from the narrowing. The director polls through the narrow links, and a poll took 8.6 s. The observers beside the builders saw no rescue take over 9.4 s, so this is probably the measuring |
| Ten payments were late, and the p99 was 5 to 9 s | The narrowed builders, which received 20 Mbit/s after 51. To the other 34 the p99 was then 0.8 s by courier, 3.1 without, and 10.9 for payments |
| 86 relays and a builder answered for a time that they were catching up | The relays were on the hosts of 44 and 52. That builder also lagged for a minute around the reorganization |
| The builders' pools were 84% full at the start | The fill now shares its 35 s with the herd's funding |
| After the cut, 74 packages took up to 20 s more, 59 of them payments | 48 were payments that the larger side had confirmed, which their sources then forget. [The trace](#why-the-healed-cut-was-late) has the rest |
| 45 relays ended a block behind, which counts as wrong | All were on the host of 52, whose tasks then waited for the disk 90% of the time |

## Do the cures make a host of 52 fit?

The cures for [that run's failures](#before-12000-can-pass) were each tried on one machine, which has no tunnel and cannot hold 40 builders beside a crowded host.
So the first try is played again, whole: seven hosts of 52, and builders with the four cores that they have among 12,000. The exit has simulated signatures.
It decides the size of the full run, and shows what to mend before it. Three things in the apparatus have changed.

- **A post beside each builder polls for the director's rescues**, and sends only what changed. By their size the director's polls had been about a tenth of a narrowed link, and they waited in its queue.
- **The fill has 45 s**, and the builders' share gets what the relays' leaves. Every fault keeps its time.
- **The herd's last check names each builder that lacks a close.** It still wants all 40, and the operators still share their hosts.

**It does not fit, and [missed 19 of 31 lines](../results/scale/rehearsals/424/goals.txt).** That was one run of 424 nodes at aa90ade1, with a stale profile. The hosts of 52 were 22% idle when calm, and 2% in the storm.
Pool sync had left the profile, and a relay got only 6% of its transactions twice. But the hypervisor and the tunnel took a fifth of a host, which left a relay 0.11 core, and it wanted more.

| What failed | Why |
|---|---|
| A full block took 24 s to the median relay, and 299 relays said that they were catching up | Main threads took 65% of a host, with no function above 4%, and signatures 16%. Pools then trailed, so a tenth of each block was fetched, and its signatures checked |
| 10,812 of the herd were late | The median close was acknowledged after 11 s, and was at a builder 0.17 s later. The largest operator needs 1.3 s of its main thread, and had 0.11 core |
| 323 timed packages were late, and 509 of the director's | Builders 5, 6, 21, 35 and 36 had 29 to 49% of their cores stolen, and their main loops were busy all the time, for minutes. 95% allows two. A builder on a good machine was 50 to 60% busy |
| Those builders' load | Each heard 50 offers for each transaction. And each had saved the ladders' hidden pins, and kept offering them to its 39 fellows, which was two fifths of what a builder received |
| 39 nodes ended on a tip that no builder was seen on | The apparatus. The director made a block for its open deadlines while the hosts compared their tips. It no longer does |
| The leader kept its power | The starved group changed its leader after the cut was ordered |

**Our wrong guess was that the offers and pool sync were the excess.** They were a third of the profile, and the hosts were as full without them, because a full host had hidden what else the relays wanted to do.

These machines also give free memory back to their hypervisor. Touching 4 GiB took 14 s, and 4.5 s just after. Page faults took a twentieth of a relay's host, so a quick return of freed memory (3a92355c) was undone.

## What density does pass?

The full run's rule is then the largest network that a rehearsal allows. The same rehearsal is played at 32 relays to a host, which makes 7,404 nodes on 2,048 cores.
By the profiles a relay wants about 0.13 core in the storm, so those hosts should be a fifth idle. The builders no longer echo the pins, and shed their relays' service when they are short of time.

**32 fit, and the run [missed 8 of 31 lines](../results/scale/rehearsals/284/goals.txt).** That was 284 nodes at 5dfc6d40, with a stale profile. The hosts were 61% idle when calm and 20% in the storm, where a relay used 0.13 to 0.17 core.
These machines were also better: the relays' had 2 to 6% stolen, against 8 to 9%. So the gain is not all the code's or the density's.

Every goal of the calm was met. None of the director's 15,055 rescues was late, the six blocks were switched in 0.35 s, and a full block reached the median node within 2.8 s in the storm.

| What failed | Why |
|---|---|
| 5,710 of the herd were late | The operators' saving. The median close was acknowledged after 8.4 s, and at 95% of the builders 0.3 s later. No builder lacked one at the last check |
| Ten payments were late, and the worst p99s were 1.8, 1.9 and 8.0 s | The six narrowed builders. To the other 34 the p99s were then 0.19, 0.22 and 0.57 s. The narrowed ones' window was split over all their links, which 608e9774 mends |
| One package was late after the cut, at 11.5 s | Not traced |
| `bumps-split` counts as not run | Its process printed no report in time, on a host that was full. Not traced |

Neither of the first two depends on the size of the network, and no lower density mends the second. So we take 32 as allowed, although no rehearsal has passed whole.

**The question for the large run:** what fails only among thousands? No rehearsal has 5,900 couriers at each builder, a feed that is many hops deep, or more than 55 hosts. It is [reported apart](run-of-7404.md).

## What does a host of 52 spend now?

The run of 7,404 had a quarter of a core for each relay, and its build was the first with offers that wait for the feed and with a fresh profile. No host of 52 has run that code.
One machine has neither the tunnel nor the dear page faults, so the rehearsal of 424 is played again with profiles at each stage of the storm. They choose the cures, and are the baseline for them.

**It [missed 14 of 31 lines](../results/scale/rehearsals/424-baseline/goals.txt).** That was one run of e2247589. The relays' hosts were 14% idle when calm and 2% in the storm, where a full block took 32 s to the median node.
These machines were the worst that we have had: seven builders lost 27 to 58% of their cores to the hypervisor. We also ordered the faults wrongly, so the power cut came 16 s late and the cut 20 s late, and its healing fell in the last seconds of the traffic. That the cut passed therefore shows little.

| Share of a relays' host, 105 s into the storm | |
|---|--:|
| Main threads | 59% |
| Of that, looking up whether an offered transaction has just confirmed | 5% |
| Threads that check signatures | 17% |
| The tunnel | 12% |

**The director overstated its times at narrowed builders.** It told a builder's post of a rescue only when that was due, over the narrow link, and it dropped news that reached it after 15 s, whatever time the news gave.
That fits the run of 7,404, where the director's p99 was 2.7 to 3.6 s in every class and that of the other observers 0.5 to 0.9, and it may be all that happened to the eight rescues there. A post now has each rescue 20 s early and asks nothing until it is due.
Its news is awaited 20 s longer, and judged by the times in it. The ten seconds and the fifteen are unchanged.

## Do the cures for those profiles make 52 fit?

The same rehearsal is played with the cures for offers, narrow builders, herds and nodes that are behind. It decides whether the last large run has 12,000 nodes.

**It still does not fit, and [missed 13 of 31 lines](../results/scale/rehearsals/424-cured/goals.txt).** That was one run, of a merge whose code is nearly that of f6800234, with a stale profile. The machines were better too, so the gain is not all the code's.

| | Before | With the cures |
|---|--:|--:|
| The relays' hosts were idle: calm; storm | 14%; 2% | 33%; 2% |
| Offers that a calm relay heard, a second | 4,600 | 340 |
| Late in the storm: the network's own; the director's | 378; 291 | 23; 34 |
| The p99 of the network's own by courier; without one; by `sendrawtransaction`, s | 4.4; 11.7; 24.7 | 0.96; 0.58; 6.4 |
| A full block to the median node, at worst, s | 32 | 14 |
| Late closes of the herd | 8,987 | 9,900 |

All but two of the director's late rescues waited over ten seconds for their acknowledgement, and 21 were at the herd's largest operator. None was late because of a narrowed builder.
[The two shifts](shifts.md#on-real-hosts) did nothing in the storm, since every loop had come forward.

**We chose 12,000 for the last run, although no rehearsal at 52 has passed.** A second run of 7,404 would very likely fail too, on its narrow builders and its slowest machines, and would tell us little that is new.
A rehearsal is also harder on a relay's host than the real thing: four hosts take all of the director's rescues, and the stand-ins' neighbours carry for hundreds of relays.

**The question for that run:** do 12,000 real nodes meet the calm's goals, do builders hold 9,600 couriers through the storm, and what is late when every host is full? It is [reported apart](run-of-12000.md).

## Three failures, traced

This is the run of 312. **Shown** means that the hosts' records, the profiles or the metrics of six relays show it. **Read** means that it is only read from the code of 65ca5c73. No cure has been tried.

### Why the herd was late

It came with the block at 86.5 s. **No record says which builder had which close**: the director keeps only percentiles of 292 timed closes, and the builders' observers do not watch them. So the builders below are suspects.

| Part | Finding | Evidence |
|---|---|---|
| The miscount that fb6bd22e mended | None of it. The next block came at 146 s | Shown |
| The director's polls | Little or none. The polls that saw a close arrive took 0.12 s at most, and only one of its other rescues was late around then | Shown |
| The count | It is stricter than the promise. The last check wants a close at **all 40** builders, so one builder can make the 13,906. By the promise, over half of the timed closes were late | Read; shown |
| Saving | Over a tenth were not even acknowledged in 15 s, on hosts that were 1 to 3% idle. 800 calls in flight, at the mean of 1.7 s, need 17 s for the largest operator's 8,000 | Shown; computed |
| The builders | **Three were starved, and 95% allows two.** Builders 9, 25 and 29 had 47, 46 and 40% of their cores stolen, and were 12 to 14% idle. They took that block 5, 43 and 5 s late, and all others within 2 s | Shown |
| Their gossip | In that minute they read 944, 574 and 717 of its messages a second, and the median builder 1,164. Rescues and payments still reached them with a p90 under 1.3 s | Shown |
| The six attacked builders | We had suspected them. They took the block on time, were 24 to 49% idle, and had ordinary packages as soon as the rest. That does not clear them | Shown |

The rest is read. A herd gets to 36 builders only in the classes that a full main loop serves last: gossip and repeats each weigh 12 in [the scheduler](../crates/relay/src/scheduler.rs), against 96 for rescues and 64 for payments.
Gossip's windows also shut for up to 5 s while a node that is behind connects a block, and a herd comes with a block.

**The courier's [window for repeats](../crates/delivery/src/courier/window.rs) then sets the pace.** `follow_herd` only delayed the start, by up to 6 s then and 3 s now. A close that a builder lacks goes as a repeat: one to a message, sharing the window with the questions.
The window holds 4 to 128, so at a round trip of 0.2 s it passes 20 to 640 a second. **Even at its widest, 8,000 closes take over 12 s.**
It grows only while answers come within 50 ms of the quickest, which a starved operator or builder prevents. Each `SlowDown` puts it back to 4, and a builder sends that once questions have used a quarter of the link's share for waste.
Four in each 0.1 s would be [the 40 a second](bugs/payments-trickle-back-through-carriers.md) that one machine saw after questions. The courier's own budget for waste is not the limit, since accepted offers do not spend it.

The largest operator's 91,622 offers and 428,785 questions are totals since its start. Two relays of that kind with no herd had made 11,000 and 14,000 offers, and one question about each close at 36 builders is 288,000.

**Try first:** in `Sender::mend` of [steps.rs](../crates/delivery/src/sender/steps.rs), give a new close of a herd that a builder lacks to `offer_first`, and not to `offer_again`. It then goes in batches, among the rescues, with a window of 3.4 MB.
Next, let `follow_herd` ask about a sample, and send a builder that lacks those the whole herd unasked. Neither helps the closes that are saved late, and a starved builder still needs nearly 2 s of a core for the signatures.

### Why the healed cut was late

The cut healed at 75.5 s. All 74 came from the larger side, and waited for the ten builders that had been cut off. None of the smaller side's 459 was late. This is shown:

| Sent on the larger side | Sent | Late | The median reached 95% at, s |
|---|--:|--:|--:|
| **Payments that its block had confirmed** | 57 | **48** | 90.0 |
| Other payments | 149 | 11 | 80.3 |
| Packages that its block had confirmed | 286 | 6 | 79 |
| Other packages | 641 | 9 | 78 |

**A source forgets a payment once it confirms** (read). [`handle_confirmed`](../crates/delivery/src/sender/mod.rs) keeps a package for every builder, but a payment only for those that it has gone to by courier. A builder that is not heard is not expected to answer, so it is not among them.
The two rules that [offer confirmed records again](../crates/sync/src/readiness/lagging_builders.rs) did not apply: one needs most builders to be lower, and the other a fork from before the node's start.
No pool on that side has the payment either. So it can cross only in the block, which [`forks`](../crates/relay/src/forks/mod.rs) replays in order, 256 at a time, in the class of repairs. The next block ends that replay.

That block had 171,569 transactions. By their traffic, the ten builders fetched it 2 to 7 s after the heal. The next came at 86 s, and they needed 3 to 14 s to switch to it.
35 of the 74 reached their 38th builder within 0.3 s of its switch. The three builders that had the most packages late had 31 to 46% of their cores stolen.

Of the other 26, 23 came from the stand-ins' relays, which each have the traffic of 487, and ten were packages of nodes without a courier. We suspect the [budgets for retries through carriers](../crates/delivery/src/sender/carried.rs), and did not trace it.

**Try first:** have `handle_confirmed` also keep a payment for the builders that are not heard, or whose tips lack its block, and send it through carriers when they are heard again. `CONFIRMED_BYTES` already bounds those parcels.
That makes every source resend at the heal, so it needs the census.

### Why fed relays hear offers, and sketch

**The offers have nothing to do with the reorganization.** The 6 to 12 million are totals since the start. These are three relays each, all fed when we looked:

| Shown | Accepted | Offers for each | Duplicates for each | `Sketcher::name`, of a host |
|---|--:|--:|--:|--:|
| 54 s into the calm, host of 52 | 192,000 | 4.7 to 6.7 | 0.90 to 0.94 | 0.3% |
| Late in the storm, host of 52 | 1.2 to 1.6 million | 6.0 to 10 | 0.41 to 0.84 | 7.7% |
| The same, host of 28 | 1.6 million | 3.9 to 5.7 | 0.25 to 0.67 | 7.8% |

So in the calm nearly every transaction came twice, and the feed saved little of the 7.5 offers that it was [built to end](feed.md). The calm's 17,000 to 24,000 offers a second would by themselves make 6 to 9 million.

The likely cause is read. A builder's batch waits up to 500 ms, and an offer does not. In [outside.rs](../crates/relay/src/gossip/feed/outside.rs), what a relay fetches ahead of its feed is offered on at once, and `echo` passes on offers even of what the feed has just brought.
So once offers start, from any relay that hurries or has no feed, they spread through the fed ones. `AT_ONCE` allows that 64 times a second **for each link**. With 20 links a relay then offers 1,280 a second to each, and hears up to 25,600, which is about what they heard.

**Try first:** make `AT_ONCE` one budget for the node, shared fairly among its links, and echo nothing that came in a batch from a builder. The tests of censorship must still pass, since `echo` is there to stop an upstream that sends first.

**We cannot lay the sketching to the reorganization either.** The storm's only profiles began 245 s in. That is 73 s after the reorganization, but 25 s after a host of 36 relays lost power, and the hosts of 28 were only 2 to 8% idle in the minute before the reorganization too.
No metric counts passes or their causes. By reading [sync.rs](../crates/relay/src/gossip/sync.rs), each of these starts one through a pool of 430,000 transactions:

- A new link, at both ends. The restarted relays made hundreds.
- A neighbour's undone branch that the relay never had. 58 of 272 relays never showed that branch's tip.
- Dropped offers or audits, and a feed that is left for overflow or withholding. Three of the six relays had left one so. An overload thus adds to itself.
- A floor that falls with a block, on every link, from the old floor down. The pools were full.

`SKETCHED_CHUNKS` allows all that two million chunks a second, which it takes for a fiftieth of a core. On the host of 28, naming alone took that much, and making the sketches half as much again. That is a third of the 0.10 core that a relay may have.
**Try first:** count the passes by cause. Then let a fed relay make one pass at a time, with one outbound peer, and a tenth of that budget while it is behind.

## Where the time goes

This is that run: 312 nodes and not 12,000, at 3,500 tx/s when calm and 4,000 in the storm. Times are in seconds, of the network's own timed packages.
Each wait is laid to one host: the wallet's, or that of the builder that it waited for. The shares are that host's cores in the seconds of the waits up to the p90. The kernel's share is mostly sending.

| | Limit | p50 | p90 | p99 | Last | Computing | Kernel | Disk | Idle | Stolen | A task waited for a core | Why the slowest 1% were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Calm:** saving | 0.0004 | 0.006 | 0.047 | 0.16 | 0.36 | 29% | 19% | 0% | 36% | 15% | 29% | A full host 61%, a slower machine 35% |
| To 95% of builders, by courier | 0.133 | 0.172 | 0.222 | 0.37 | 0.49 | 10% | 17% | 0% | 53% | 19% | 17% | A full host 70% |
| Without one | 0.133 | 0.189 | 0.220 | 0.33 | 0.51 | 11% | 17% | 0% | 54% | 18% | 16% | A full host 50%, a slower machine 33% |
| By `sendrawtransaction` | 0.133 | 0.445 | 0.584 | 0.68 | 0.76 | 28% | 20% | 0% | 36% | 16% | 28% | The same |
| A full block, to each node | 0.132 | 1.95 | 3.81 | 5.3 | 6.0 | 44% | 25% | 1% | 21% | 10% | 57% | The hosts of 44 and 52 were full |
| **Storm:** saving | 0.0004 | 0.007 | 0.029 | 0.19 | 4.3 | 41% | 25% | 2% | 22% | 10% | 41% | A full host 88% |
| To 95% of builders, by courier | 0.133 | 0.178 | 0.310 | 5.1 | 9.3 | 25% | 24% | 0% | 28% | 23% | 34% | The narrow network 98% |
| Without one | 0.133 | 0.207 | 0.358 | 5.5 | 9.0 | 24% | 23% | 0% | 28% | 24% | 34% | The narrow network 93% |
| By `sendrawtransaction` | 0.133 | 0.632 | 2.14 | 9.3 | 13.4 | 50% | 22% | 0% | 11% | 16% | 55% | The narrow network 76% |
| A full block, to each node | 0.139 | 4.77 | 21.6 | 39 | 86 | 64% | 24% | 0% | 3% | 8% | 84% | A full host 56%, a slower machine 25% |
| The herd | 0.61 | over 15 | over 15 | over 15 | over 15 | 64% | 20% | 0% | 3% | 13% | 82% | Its operator's host was full, and slower |

The limits use the median host's own measurements. Saving is two signatures and one sync. Reaching the builders is the world's delay to the 38th nearest, and two signatures at each end.
A block is one hop, and a cache miss for each of its transactions at each node that shares a core. The herd is that delay, and 30,000 signatures on a builder's cores.

So the typical rescue is within 1.6 times its limit, and mostly waits for the world's delay. Its tail is a fault or a full host. Blocks and the herd are 15 or more times theirs, on hosts that are computing.

## Before 12,000 can pass

1. **A relay must cost at least a third less in the storm.** It used 0.15 to 0.17 core, and would have taken more. With the tunnel and the hypervisor at a fifth, 52 to a host and 15% idle leave it 0.10, and it needs 0.085 when calm.
   Our guess was that signatures are the excess, but simulating the exit's left the hosts full. Late in the storm [the largest cost](../results/scale/rehearsals/312/profile.txt) is sketching and repairing pools, at over a tenth of a host. And [offers outrun the feed](#why-fed-relays-hear-offers-and-sketch) even in the calm.
2. **A herd must reach a builder that is short of time**, by a quicker way than gossip or repeats. Its observers must say which builder had a close, and when.
3. **The narrow network needs a ruling.** It is 5% of the storm's time and 15% of its builders, so while it binds no p99 to 95% of builders can meet 0.6 s. Either rescues cross 20 Mbit/s undelayed, or the goal is for the builders that it spares. We changed neither.
4. **The director must not poll through a narrowed link.** Observers beside the builders should time its rescues too.
5. **A healed cut must deliver within ten seconds** when its sides are level, so a source must keep a confirmed payment for the builders that it does not hear.
6. **The fill needs more time**, and each of the herd's operators a host of its own.
7. **A host of 52 needs a faster disk, or fewer writes.** It held 19 GB by the end, and used 23 of its 32 GB of memory.

The rest fits. 12,000 nodes take 276 hosts and 2,028 cores, and the timetable 13.5 minutes from the start of the nodes, which is 460 core-hours. Ten more minutes for starting and copying make 795.
A builder's compressed records are 145 KB, or 370 if it writes down the blocks, and a host of relays has about 70. That is some 24 MB in all.
