# Offers only for what is overdue

**Problem.** In [the rehearsal of 312](rehearsals-with-faults.md#why-fed-relays-hear-offers-and-sketch) a fed relay still heard 4 to 10 offers for each transaction, and got nearly each one twice. Overload then fed on itself. `lab/tools/dense-relays` had hidden both, since nothing entered its ring but from the builders. It now has `--mixed`, and `ferro sim` has `--no-courier-every` and `--starve`, and counts offers and bodies in every run.

**Cause.** Offers outrun batches, so whatever one relay offers at once reaches all. Every rescue was offered so by its source and its carriers. A relay without a courier always hurried, and so held nothing. One without a feed passed on what its fed neighbours had offered it. Each link could have 64 a second passed on, even of what the feed had brought.

## Design

Among fed relays an offer now means *overdue*: this may never reach a builder.

| Rule | Before |
|---|---|
| A source holds its package for 1 s, and then offers it only if most builders have not answered. It does so even if its feed has brought it, since the upstream may be hostile. Carriers hold packages as they did payments. | Both offered at once. |
| A fed relay without a courier hurries only while it lacks receipts. | Always. |
| An offer to a relay without a feed says if it is left to the feeds. That relay leaves it so, and names it in its audits. | It started a new wave. |
| A fed relay fetches or passes on 48 offers a second at once. Half go to whoever is first, and half evenly to its links. The rest wait 1.5 s, and are fetched only if the feed has not brought them. | It fetched all, and passed on 64 for each link. |
| Fed links share three announcements a second. A message costs more than a thousand offers in it. | One a second each. |
| What a pool sync finds is offered only to the upstream, and to those without a feed. | To all, so a restart offered a whole pool on every link. |
| A builder that gossips promptly with eight others, and with half of all, tells all but two relays that it needs no offers. | It heard each transaction 50 times. |

The first guess was one budget for the node, and no echo of a builder's batches. We did not build it alone. Among 12,000 nodes some relay always lacks a feed, so the budget would always be spent, and a censored package would have to compete for it. And only a builder's own followers can tell that a batch is a builder's.

## Overload

A relay is *starved* while its ticks are late in heavy traffic. Each late tick counts ten times its lateness, up to 10 s, so a full host does not look idle between two stalls. An upstream can put a follower behind with signatures, but cannot starve it so.

| Then | Now |
|---|---|
| A stamp overtook the backlogs on its way, so a late upstream looked like one that withholds. | It says how old they are. Audits wait for that: 2.5 s at most, or 20 s at a starved relay. A feed that trails by 2 s is a last resort, and at 5 s it is left if there is a prompt one. |
| A late upstream was left even if there was no other. | It is kept. |
| A backlog of 20 s ended the feed, for offers and a pool sync. | The older half is dropped with its audits, and one pass follows when there is time. |
| Audits that overflowed started a pass on that link. A stranger's did after 6 s. | They are dropped. |
| Between two upstreams a relay took offers. | A starved one lives on audits. |
| One neighbour without a feed had a relay list every transaction. | A starved one leaves it to its audits, and audits only those who chose it. |
| What a block had overtaken went to the intake as orphans. Audits asked for it again 6 s later. | It is dropped, and a starved relay remembers the whole block. |
| Late peers were a siege, which ended the feed. | Not while receipts come and the feed brings seven eighths of all. |
| A slice was as wide as the window, which widens while a node is idle. | It starts at 24 packages, and doubles while slices follow within 100 ms. |

Stamps also no longer follow the wall clock. The simulator holds the builders' clocks back, and that left a fifth of the relays stale for good.

## Figures

These are counts for each transaction that a simulated relay takes, with seed 1 and every fifth relay without a courier. Each row includes those above it. The rules within a row were not measured apart.

| Offers; bodies | Calm | Storm | Starved |
|---|--:|--:|--:|
| Before | 3.97; 1.28 | 8.27; 2.02 | 8.06; 1.72 |
| Holding, marked offers, the node's budget, and most rules for overload | 0.20; 1.02 | 5.60; 1.35 | 4.97; 1.26 |
| Fewer announcements, fewer sieges, steady stamps | 0.17; 1.02 | 3.78; 1.21 | 2.20; 1.17 |
| As built, with that day's pool sync | 0.15; 1.02 | 1.73; 1.18 | 1.73; 1.17 |

- **Calm** is `feeds --nodes 300 --builders 10 --tx-per-s 500 --exits-per-s 40 --seconds 15`.
- **Storm** is `everything --nodes 120 --builders 6 --tx-per-s 300 --exits-per-s 25 --seconds 30 --block-interval 15`. **It misses the aim of under one offer.** Its attackers are at full strength beside a tenth of the traffic, and six builders are too few to spare themselves.
- **Starved** is `feeds --nodes 100 --builders 4 --tx-per-s 300 --exits-per-s 25 --seconds 60 --block-interval 20 --starve 400`. Half of the relays then have too little time for 24 s. That run fails its gates before and after: pools trail by 24 s, and 2 packages were late before and 1 to 4 after. We did not trace those.

A builder of 40, among 160 nodes at 270 tx/s, heard 24 offers for each transaction before its rule, and 11 with it. It has a third of the relays that a rehearsal's has. Most of the rest are its fellows', which we kept for the herds.

Real relays ran side by side, once, in `dense-relays --mixed --rate 1500 --exits 125`, on a machine with twice the work that it had cores for. Both builds lack link-time optimization. The second also has that day's other changes, so only the counts are this page's. f7429a71 was not run.

| Before; as built | Offers | Bodies | Segments a second | Core |
|---|--:|--:|--:|--:|
| Nine relays, calm | 1.23; 0.07 | 1.37; 1.01 | 149; 82 | 0.064; 0.047 |
| Seven, with `--storm`, at 1,860 and 1,100 tx/s | 2.47; 2.52 | 1.65; 1.49 | 198; 183 | 0.103; 0.084 |
| The same as built, alone, at 2,400 tx/s | 0.03 | 1.00 | 125 | 0.081 |

**The storm side by side shows no gain.** Both networks' builders, wallets and attackers shared three cores, and neither got its traffic. Alone they had four. An earlier storm on those three cores left every relay's feed stale, at 4.4 offers. So starved roots probably still send relays that have time back to offers, but we kept no metrics of this run.

Among 12,000 simulated nodes at 5 tx/s, just before the rules for builders and slices, every relay had a feed, 4.8 hops deep on average and 11 at most. The lag's p50, p99 and most were 0.42, 0.88 and 1.2 s, with 0.014 offers and 1.003 bodies.

With the first three rows, a rehearsal's calm relays read 40 of gossip's messages a second, where they had read 270. Its hosts of 52 were still full in the storm, and a starved relay there heard 5 offers for each transaction. The last row's rules answer that, and builders' 100,000 offers a second.

## What it costs, and wrong guesses

**The first seconds of a siege are slower.** This is the rescues' p99 in seconds, in `one-honest-peer --nodes 120 --tx-per-s 20 --seconds 6`:

| | Seed 2 | Seed 3 |
|---|--:|--:|
| Before | 2.8 | 3.9 |
| Late peers are no siege while a relay has a feed and lacks no receipts | 9.8 | 12.0 |
| The same, without the limit on announcements | | 10.9 |
| Late peers are always a siege | | 4.2 |
| **As built** | **4.9** | **5.6** |

The second row passed the tests, which had 24 nodes, and was in use for an hour. A relay without wallets never lacks receipts. We had suspected the budget and the announcements, which hardly matter. The fourth row was not kept: it had an eighth of the starved run's relays besieged.

- We took the storm's stale feeds for overload. They were the clocks.
- We took the builders' sieges for late relays. Probably bumps cause them: delivery brings a builder nearly all, so most answers to its requests are useless. Only lateness counts against a fellow.
- Sparing the builders made the census's `all-slow` fail, with two queues left at its end. Its limit is a multiple of a builder's calm packets, which fell by 4%. It passes five seeds of five since narrow builders pass on less.
- A slice of 110 packages took a node of the `scarcity` tests 1.3 s, which it took for a pause. With slices that start small, their slowest package took 1.1 s in five seeds.

## On hosts of 52

We expected pool sync to be the next cost, after [the run of 7,404](run-of-7404.md#a-relays-cost). **In a rehearsal of 424 it was under 2% of a host in the storm**, at 6,000 to 42,000 chunks a second, so it was left as it is. Two other things showed.

**Builders without a courier [offered everything](bugs/builder-without-a-courier-offers-everything.md).** That is the likely source of the calm's offers in both runs.

**Asking whether a block had just confirmed a name took 2 to 6% of a host**, more than any other function of gossip. It was a binary search through cold memory, and knew only what the block had taken from the pool. A relay that trails its feed has had little of a block, and asked each auditor for the rest.
Now [one table](../crates/relay/src/gossip/confirmed.rs) has the whole block, and a batch's package that is in it costs no read of coins. This is one simulated run of each, `feeds --nodes 24 --builders 3 --tx-per-s 300 --exits-per-s 25 --seconds 60 --block-interval 20 --starve 400`. The second also has [the cure for pushes](bugs/slower-link-never-ends-the-pushes.md).

| | Offers for each transaction | Bodies | A relay's µs | Late packages |
|---|--:|--:|--:|--:|
| Before | 2.11 | 1.14 | 29.6 | 4 |
| After | 1.17 | 1.12 | 28.4 | 1 |

Both still fail their gates, with pools that trail by 24 s. **Real relays that kept up showed no gain:** seven of each build took 20.2 µs for each transaction, in one run of `dense-relays --storm --mixed --rate 2000 --exits 60` with the dev profile. The gain on a starved host is not measured.

Audits were left too: a starved relay already halves them, and each link's is what lets one honest peer suffice. `dense-relays` once failed to start on a crowded machine, with both builders waiting for a ready peer after its restart of them.

## A siege that left no honest link

`one-honest-peer --nodes 24 --seconds 14 --tx-per-s 40` was 31 s late with seeds 5 and 10. We guessed that a builder gave up its honest link. **It never had one.** All 23 others had dialled builder 1 before it dialled any, and the scenario joined the nodes only by moving the links that each had opened. So all its links swallowed, until it gave them up after 30 s and dialled.
The scenario now joins the others to such a node, and stops if it cannot. Seeds that were joined before get the same links. `a_builder_that_has_opened_no_link_is_reached_in_a_siege` runs seed 5.

## Open

- An attacker who pays for 48 packages a second keeps the shared budget spent everywhere. An honest link keeps its part, and beyond that a hop takes 1.5 s.
- A starved relay that is fed by a hostile upstream may trail by over 20 s.
- A relay with time takes offers after 2 s without a stamp, even if its root is only starved.
- Every relay still looks up each transaction once for each neighbour, in the audits.
