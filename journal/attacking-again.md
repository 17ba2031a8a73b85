# Attacking again: the fallback had not been attacked

*Since replaced by [carriers](carriers.md).*

Twice more, a check made apart from the defences attacked the newest ones, with the source in hand. Both looked for a late rescue, a crash or
memory without bound. Neither found a crash. Times are simulated unless they are called real, and *never* is over 30 s.

## The first pass: what an honest link shares with strangers

This part is reconstructed from the commits. Most of its tests are in [`sharing.rs`](../crates/relay/src/gossip/tests/sharing.rs).

| Attack | Cure |
|---|---|
| After a burst a link's credit lapses, and a window of its requests waits in line with greedy strangers | Recent offers are sent free, and the rest is offered again (d126363) |
| Orphans under the best rank use up an inbound link's rate for relatives | That rate follows our offers (09d4bc4), bursts included (30a5da2) |
| Heavy orphans keep the line of relatives in use, and light ones overflow it | A well-ranked question passes the line (b0a0986) |
| Offers that are kept for a stranger's floor fill every slice, and drained buckets keep their memory | Those wait for a finished tick, and buckets are freed (99dac29) |
| A counterparty's heavy sibling makes a rescue wait with heavy junk | An offer counts only what it descends from (5f89b14) |
| Small offers are answered with heavy chunks: stale ones, ones that grew, ones from a pool sync | A heavy chunk goes only if it can be paid for at once (2c1988b, 253c7d8, 9eb7f6b) |
| Strangers take every subscription to the builders' summaries | A builder with no room counts as lacking the payment (49361e5) |
| A tied tip that nobody serves puts off the pool sync | One whole branch is enough (49361e5) |
| Strangers fill a rival block with junk | It held: the block was whole within 5 s |
| Strangers whose checks are long take an inbound link's turns | Turns go by size (2644ecc). **Junk above that share still starves the link.** |
| Second copies after slow verdicts shrink a link's quota | **Not cured.** The rule guards against [a real collapse](being-behind.md). |

The last two were left because a node turns to its courier after 8 s.

## The second pass: does it?

Often not. These are whole nodes with default settings, where gossip is cut or throttled. *Before* is the same command at 95d876c, and for the first row with 8db4bdb undone.

    cargo test -p ferro-node --test it fallback -- --include-ignored --show-output

| Attack | Why it worked | Before | After |
|---|---|--:|--:|
| 2,000 forging couriers, against `submitpackage` | A link that is silent for a second is replaced, once (c945158). An answer about another parcel ended the *once*, and each new link lost its place in the intake. | never | 3.5 s |
| Strangers take a builder's courier places, once, an hour before | An evicted courier stayed away until its next package, and heard no summaries. | never | 8.0 s |
| Subscribers leave 5 s after the payment | A new source began its count again, and could not see that far back. | never | 8.0 s |
| A counterparty displaces the payment from second 7 to 9 | Only what was pooled at second 8 was sent. | never | at once |
| It pins the payment at the builders for 40 s | The courier gave up after 30. | never | at once |
| Long checks at a builder, whose neighbour has the wallet | A node that gossips with most builders kept no watch. That is every relay of a small network. | 23 s | 7.8 s |
| The same, one hop further | | 7.8 s | 7.8 s |
| Second copies among slow verdicts, from the neighbour and one hop further | | 3.3, 4.5 s | the same |
| One second with over 16,384 arrivals at the builders | A summary that is too long to list counts as holding everything. | not run | **never** |
| The builders are given the payment with a heavier witness | Summaries name txids. | not run | **never** |

*At once* counts from when the rival goes. An eviction while the payment is watched gives 8 to 9 s, on links without delay. Second copies did nothing until needless offers
had ended eager relay, and 4.5 s was the worst of eleven mixes, so a better mix may exist.

The kind of bug: **the fallback needs evidence of a miss, and others can keep that away.** Acting on any lack of a receipt would remove the kind. But then a side of a partition with
under two builders would send all its payments to every builder as it heals, and [that margin is thin](traced-last.md#orphans-still-cross-twice-after-a-tie). Distrusting a long summary would do the same after a
reorganization. We measured neither, and so mended the cases. The price is that relays of small networks now read summaries too, and that a payment which is displaced early is shown to the builders.

**What held.** Streams of up to 2,000 orphans a second, with heavy parents or siblings, delayed a rescue with a parent of up to 380 kB by under 0.4 s
(`cargo test -p ferro-relay --lib a_stream_of_orphans -- --show-output`). Pruning, the paused builder's wait, the grace for blocks and the RPC port's 408 were only read.

## A failure that was the attacker's

One real run of `hosts_play_the_hostile_benchmark_between_them` had all 11 `split-flush` rescues refused. That attacker hands the builders a rival and the relays a blocker at one moment.
With probes, in five runs on crowded cores, the blocker was first at 0, 0, 1, 2 and 3 of four builders, and exactly those held the junk. At three the junk set the going price, and the refusals were right.
Delaying the rival by 0.2 s gave the same. The attacker now splits again if most builders refuse its rival. Six of the eight runs that shared 16 cores for this also failed that test with many late rescues, which we did not trace.

That test later failed again, when the attacker lost the race 25 times running and so sent no junk. A builder takes some 14 ms over the rival's many signatures, and the blocker has one. In four runs on eight cores,
three lost their first split. So once it has lost, the attacker holds its blockers until a builder has answered. The first try is as it was. A rival with a start could reach the relays first, so the test now also requires that their floor rose.
Four runs at once on eight cores then passed. Five more, which shared those cores with a compiler, all raised the floor but failed as the starved runs above did, with a third or more of their rescues late.
