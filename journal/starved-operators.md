# A herd's operator that is short of CPU

*[Builders now pass a herd on](herds-passed-on.md), which replaces rules 2 and 4.*

## The problem

We expected a herd's time to go into [judging and saving](shared-hosts.md) each close. With 12 builders on five busy cores, a profile of the operator showed otherwise:
saving had 7% of its main thread. Signed answers through carriers had 33%, and deciding whom to retry 13%. Nearly half of the closes were late.

    ferro bench --herd 10000 --nodes 16 --builders 12 --rate 50 --blocks 1 --block-interval 12

The follow-up of the first closes starved the saving of the last. On many machines, with hosts 2% idle and none of the rules below, the median acknowledgement took 13.8 s.

## The rules

They apply once 256 attempts are open, but for the second.

1. **A herd does not go round a builder whose own link answers.** Carriers may take about 200 closes a second from one node, so they cannot save a herd. A silent link is still gone round, and a lone rescue keeps its retries.
2. **Four builders get it, whatever state the others are in.** A busy or unlinked one used to get a copy of every close, and so did all if fewer than nine were fit.
3. **A slowly saved herd stays one.** Its first 50 closes of each second used to count as lone, and went to all builders and then through carriers.
4. **The others are asked 1.5 s after the herd's last close**, and about none later than 3 s after it was saved. The cost is that a builder which gossip does not reach gets a long herd's first closes at 3 s and not at 1.5. The runs below had 6 s.

## What they gained

    ferro bench --herd 4000 --nodes 20 --builders 16 --rate 15 --blocks 1 --block-interval 6 --program FILE

Seeds 3 to 5, alternately, on five cores beside compilers, in builds without LTO. The counts are the largest operator's, 8 s after the block. Four copies of its closes would be 8,540 offers.

| With | Offers | Its main thread, s | The closes' p99, s |
|---|---|---|---|
| Rule 1 | 14,368; 11,356; 11,994 | 0.76, 0.69, 0.67 | 5.5, 5.2, 5.8 |
| Rules 1 to 3, and the feed | 9,991; 9,718; 11,444 | 0.59, 0.66, 0.74 | 4.5, 4.6, 7.1 |
| All, and the two small changes below | 9,480; 9,448; 9,610 | 0.55, 0.55, 0.69 | 5.2, 4.6, 5.4 |

In two earlier pairs at a higher load, rules 1 to 3 took the retries through carriers from 200 and 835 to 7 and 18, the offers from 18,599 and 14,197 to 10,693 and 10,514, and the p99 from 7.6 and 10.2 s to 7.3 and 9.1.
Rule 1 was not timed by itself. **The p99 hardly moves, since these cores are full of the builders' signatures**, which are 60% of their CPU. The rules are for an operator that is short of CPU while its builders are not.

When the operator was killed in mid-herd, the builders held 1,700 to 3,700 of the 4,900 transactions that any of them had. All 16 held them all 2.0 s later, and 1.7 s in another run.
A close that no builder and no peer has got waits for its node, as any package does.

## On many machines it still fails

With all four rules and 28 relays on a host, **13,906 of 15,000 closes were late**. The largest operator's host was 1 to 3% idle, and the median acknowledgement took 5.5 s. Its retries through carriers were down to 819.
The first builder had a close 0.1 s after that, but over half never reached 38 builders within 15 s. Two builders were slow throughout, so every other one had to hold them.

That operator made 91,622 offers, where four copies are 32,400. The rest is about seven builders' worth, and six builders are attacked. So we suspect that gossip fails just those, and that the repair by questions and paced repeats is too slow. This is not traced.
Waiting 6 s before asking could only have made that worse, so the wait is now 3 s, which no large run has tried. The next thing to try is to ask about a few closes early, and to give a builder that lacks those the whole herd on its link for rescues.

## The roofline

With 40 builders on one machine, 44 nodes each verify 30,000 signatures, at 45 µs or more. They also each spend at least 50 µs of a main thread on a close. On 32 cores that is 2.9 s, so **a p99 of 2 s cannot be had there**.
We had no 32 quiet cores, and so no figure for that run, for ten nodes, for 15,000 cheats or for a group's saves. With 3,000 cheats and 16 builders on five cores, punishing took 5.7 s before and 5.6 after rules 1 to 3.

## Flat profiles

| Share of a main thread | An operator with two builders | A group's leader |
|---|--:|--:|
| The first judgement | 4% | 8% |
| The second, without the admission | 3% | 3% |
| Reconciling a new record | 3% | 4% |
| Asking the scheduler after each input | 5% | 3% |
| Listing for gossip | 5% | 4% |
| The index of proposals | | 6% |

**We did not make a call be judged once.** It would keep a verdict across the write, in the code that decides what is saved, for 3%. Nor would all these rows together bring a group from 10,400 saves a second to 15,000.
Two small changes were made, and neither could be told from the noise: wallets' packages are taken for 250 µs at a time without asking the scheduler, and a parent that is not listed has no companions looked up.
`ferro throughput --ecdsa` is as flat. Its largest parts are judging with 20%, committing with 10%, and the links with 15%.

## Two herds at 3,000 tx/s

    ferro bench --herd 15000 --nodes 12 --builders 2 --rate 3000 --blocks 2 --block-interval 48 --set gossip_verifiers=1

**On five cores this still fails**, with 11,805 of 12,000 sweeps and 11,489 of 30,000 closes late. The sweeps have no fault of their own. Each operator sends them behind its closes and bumps, and the largest had saved almost none after 9 s, and about 4,800 after 12.
In those 12 s the relays that only watched, and the three other operators, used 23 s of CPU, the builders 6, the largest operator 6 and the benchmark 5.
By count, the ten seconds after the second block need about 52 s of CPU if no bystander verifies anything, and about 80 if all do. Six cores cannot do that.
With a third of the closes and of the traffic on six nodes, none was late, and the sweeps' p99 was 3.7 s.

## A call for a full block

One builder on five cores made a block of 165,000 transactions, while a relay sent it 100 rescues a second. One run each.

| Seconds of CPU | `generatetoaddress` | `generateblock` with hex |
|---|--:|--:|
| Reading and decoding the call | 0.04 | 0.63 |
| Assembling, validating and writing, in jobs | 0.37 | 0.55 |
| The main thread, in slices, with the rescues | 0.14 | 0.23 |
| **The call took** | **0.52** | **1.26** |
| The slowest rescue meanwhile; at other times | 0.058; 0.043 | 0.041; 0.053 |

So half of the slow form is the call's own text, and no rescue waits for either. Fetching the template first adds 0.29 s. We did not see 2 to 3 s, which a machine half as fast would take for both calls.
