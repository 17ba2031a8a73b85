# Herds with forty builders

## The problem

A herd of 15,000 closes was the one thing that [failed a rehearsal](rehearsals.md). Its largest operator has 8,000 of them, and each cost it a message, a write and a receipt at each of 40 builders.

    ferro bench --herd 15000 --nodes 44 --builders 40 --rate 100 --blocks 1 --block-interval 18

We had read the profile as flat. Sampling that operator's CPU twice a second showed a collapse: its main thread was still saturated 30 s after the block, long after the last call.
By the code and the profile, this is the loop. Receipts that it had not yet read looked overdue. So it asked about those closes, offered them again, and sent some through carriers. Those are answered with
signatures, whose checks took a fifth of its time, and it fell further behind.

## The roofline

On one machine, all 44 nodes verify all 30,000 signatures. A builder spends about 3 s of CPU on the herd, so 28 cores need nearly 5 s whatever the operator does. So we judged by that operator's main thread too.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| **Batches of offers and of receipts** | They change no promise. The first 50 packages of a second still leave at once, and lone calls have 50 of their own. |
| **No questions or copies while a builder is briskly working through our line** | They cannot make it quicker. A lone rescue keeps its retries, and a builder that slows down is asked again within seconds. |
| Each close goes to a few builders, who pass it on | It would also save most of the operator's bytes. But a builder could then swallow closes, and every receipt would need a question or a signature. |
| Acknowledge first, and offer later | The same thread does both, so builders would get the last close no sooner. |
| Encode once for all builders | After batching, encoding was about 2% of that thread. |

## What each change gained

One run each on 28 cores, ahead of other heavy work, in release builds without LTO and with an outdated profile. The CPU is for the whole run, of which about 1 s is not the herd's.

| Build | Late | p50; p99, s | The operator's main thread, s | Its questions | Its retries through carriers |
|---|--:|--:|--:|--:|--:|
| c6894f14 | 76 | 4.7; never | 18.3 | | |
| Batches | 0 | 4.3; 8.6 | 4.4 | 3,618 | 370 |
| And patience with a brisk builder | 0 | 3.5; 6.8 | 3.3 | 923 | 97 |

An earlier run before the batches had a p99 of 7.8 s and 4.2 s of CPU. So the collapse does not always come, and the first row is a bad case.

Three later changes were not timed by themselves:

- **A full lane is refilled by whole batches.** Each receipt made room for as many offers as it answered, so single offers stayed single. A new test found that.
- **Offers and receipts gather for 60 ms**, where the runs above had 20 and 25.
- **A batch's receipts come with one warning.** Each duplicate had brought its own. It gained nothing that the next table shows.

## A block's cheats were never offered

    ferro bench-watch --channels 100000 --armed 50000 --blocks 1 --block-interval 10 --rate 100 --builders 40 --seed 11

We had blamed [the slow justice with 40 builders](watching.md#starts-restores-and-forty-builders) on the same offers. That was wrong, and batches gained nothing there. A builder's counters showed that all 15,000 came by gossip,
while one member asked 758,000 questions after its restart. A fired record that waited for its real signatures to be checked forgot that it was new, so the courier only asked after it. No test of firing had used real signatures.

| One run each, s | Batches | One warning | It stays new |
|---|--:|--:|--:|
| Until all builders hold the justice for 20 cheats | 0.163 | 0.169 | 0.074 |
| For 15,000 | 7.1 | 7.4 | 6.9 |
| From a kill just after those to the first `listspends` | 9.0 | 9.9 | 2.5 |

The 15,000 stay slow because the machine is full: a member's main thread waits for a core more than half of the time. All three members send every justice, so a builder gets over 40,000 duplicates, and pauses their links.

## Crowded hosts

With batches and patience, a rehearsal with 20 relays on each host still had a p99 of 13.8 s. The other relays verify the herd as gossip spreads it, and starve the one that is still sending.
So ea45e4b8 added a setting, `verifier_niceness`, that made the threads which verify gossip give way.

    ferro bench --herd 15000 --nodes 28 --builders 4 --rate 500 --blocks 1 --block-interval 9 --seed 31 --set job_niceness=0 --set verifier_niceness=10

| On eight cores, one run each | 0 | 5 | 10 |
|---|--:|--:|--:|
| Closes' p99, s | 7.8 | 7.4 | 4.1 |
| Their acknowledgements' | 5.5 | 4.1 | 3.8 |

**On many machines and under attack, it failed.** Two rehearsals with it at 9 had 3,604 and 458 closes late, and some never arrived. Six rescues by `sendrawtransaction` from a wallet with one link took up to 12 s,
probably because those threads also verify what a relay carries. Our three runs had no attack, and so no other work to starve them. The setting is removed.

## The other misses of the final program

Each is one run of 639adf65 on a crowded machine.

| | Goal | Measured | Why |
|---|--:|--:|---|
| `--own-cores`, by courier, s | 0.22 | 0.41 | The worst class is the reorganization, which cores of their own do not shorten enough. |
| A builder with 9,600 couriers, ms a second | 130 | 301 | Probably their second links and signed receipts, which 070efa2's 215 lacked. |
| A member lists spends after a kill under traffic, s | 10 | 10.1 | It takes 6.3 with no traffic, and the rest is not traced. |

One run of `ferro bench-saved --group` ended with a closed connection, and the same seed passed at a lower load. That is not traced either.
