# A builder's loop and links

**The problem.** [A builder did ten times the work that it must](short-builders.md#the-failure-on-one-machine), and passed up to 27,000 packets a second. [Summaries](summaries.md) went after its receipts. This page is about the rest, of which we cut far less than the two thirds that we wanted.

All figures are from `lab/tools/saturated-builder`, unsqueezed and built without LTO, on a machine full of compilers.

## Where the time went

The profile is flat, and seems to be mostly cache misses. No function had over 4% of the main thread's time in user space. A fifth was in B-trees, many of them with an entry for each of 9,600 links. This is one profile after the changes below, and before summaries:

| Main thread | % | Links' thread | % |
|---|--:|---|--:|
| Judging, and its verdicts | 21 | Sealing and writing | 29 |
| Carriers' and couriers' messages | 21 | Encoding and queueing | 16 |
| Gossip | 16 | Decoding, of which transactions are 9 | 15 |
| Signing answers | 9 | Reading and opening | 10 |
| Letting the parts react to each input | 7 | The schedule and its accounts | 10 |
| Heartbeats and Asks | 3 | Waking and polling | 8 |
| Encoding what has come, to count it | 3 | | |
| The loop, outside the node | 16 | | |

## What was kept

| Change | Gain by itself | How we know |
|---|---|---|
| The links, the beacon's listeners and the intake's accounts are hash tables. A courier's place is renewed in one step. An Ask reviews nothing unless an answer is due. | About 7% of the main thread | Those searches were 16 of 226 ms. Against the healthy builder's CPU in the same run, the thread took 1.25 and 1.41, from 1.47 and 1.45. |
| A class's messages are taken in runs of 250 µs | 3% | 492 ms a second against 508, in the run below |
| A parcel's transactions are hashed together, and a message without any allocates no decoder | Not measured | |
| `/metrics` walks the links once, where it did five times | Not measured | |

Runs of the same program differed by a third, so the first row is rough. A relay has few links, so it can gain only from the second and third, and was not measured.

## What was not

The program changed its settings every 230 ms for 50 s, so all of them met the same machine. That is one run, of 9f91ece6.

| ms a second | Main | Links | The links' thread wakes |
|---|--:|--:|--:|
| One message at a time | 508 | 397 | 1,291 |
| Runs | 492 | 398 | 1,311 |
| And payments and gossip gather for 12 ms | 489 | 396 | 1,311 |
| Runs, and the links' thread looks every 2 ms at most | 454 | 374 | 489 |
| All three | 451 | 372 | 487 |

Gathering gains nothing, since rescues wake the loop all the same. Looking less often gains 7%, but every rescue would wait up to 2 ms. A full builder's thread never rests anyway, so it would hardly add to what a builder can carry (reasoned). It may gain more on a real network, where packets do not come in bursts.

## Wrong guesses

- **That writes can be batched.** Of 3,600 a second, about 2,500 went to couriers, which hear from a builder once in seconds: a heartbeat, the answer to an Ask, or a statement. Heartbeats already ride along with those. Fellows' payments left in one write for each batch. So only fewer messages can make fewer packets, and we built no holding.
- **That Asks should leave the loop.** With the heartbeats they are 3% of it, and the other thread is nearly as busy.
- **That reading each package once would save much.** Decoding all transactions is 4% of the process, and most are payments that come once. What a copy costs on the main thread is its own receipt.
- **That one run can be compared with the next.** While other cores were overloaded, the kernel kept both threads on one of their two cores. The builder then said that it was short with nobody squeezing it.

## What stands in the way

Two thirds of the main thread is the protocol's own work, and a third of the links' thread is in the kernel. The next gains are about 3% each: the B-trees of a builder's askers and subscribers, the allocator's cold free lists, and its signatures.
