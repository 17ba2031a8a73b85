# Builders pass a herd on

## The problem

A herd entered by four builders, and gossip was to take it to the other 36. In [the rehearsal of 312](rehearsals-with-faults.md#why-the-herd-was-late) over half of its closes never reached 38 within 15 s.
A full main loop gives gossip 12 parts in 236, and none while it connects the block that the herd comes with. The repair went as repeats: one to a message, in a window of 4 to 128.

## The roofline

A builder must verify 30,000 signatures and judge 15,000 packages. On three slow cores of which 45% is stolen that is 1.4 s and about 1 s more. The herd is 6 MB, so each copy takes 0.5 s at 100 Mbit/s.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The operator gives each builder a copy | 235 MB, and 40 offers and receipts for each close on the thread that is saving them. |
| Repairs go as first offers | Kept, but they wait for 288,000 questions, which are served among the repairs too. |
| Gossip between builders gets a higher class | It takes three trips, and cannot tell a close from a hundred thousand payments. |
| Four builders push the herd to the rest | Each uploads at least 54 MB, and one slow builder holds a quarter of it. |
| **Every builder pushes a stripe** | Each sends and gets 12 MB, and so does the operator. |

## The rules

1. **Each stripe of 32 closes enters by two builders**, drawn by lot among those that answer and are not busy.
2. **A builder passes on what such a batch adds to its pool**, in batches that get no answer and are judged among the rescues. Fees have paid for it, and a budget of 2 MiB a second bounds it.
3. **Two more builders are asked at 0.8 s, and two at 1.6 s.** One that lacks the close gets it as a first offer, and passes it on. Those receipts are needed anyway.
4. **Nobody passes on what another builder's copy of is in its queue.** Otherwise builders that are behind would all lack it, and send each other ever more copies.
5. **The rest are asked when the herd is over**, or at 3 s if one of the few has lacked the close, or at 8 s. Their answers cost the operator about as much as the saving.

## What they gained

These are simulated, with one run each. The operator has 100 Mbit/s, and is given the herd over 1.5 s. Times are to 95% of the builders.

    ferro sim census --trouble herd --nodes 60 --builders 40 --tx-per-s 100 --exits-per-s 10

| A quarter of the builders swallow | The herd's p99; last, s | Other rescues' p99 by courier |
|---|--:|--:|
| 1ee094e6 | 3.26; 3.78 | 0.72 |
| Stripes, left to gossip | 3.04; 3.18 | 0.43 |
| Passed on | 2.67; 3.10 | 0.19 |

    ferro sim census --trouble starved-herd --nodes 50 --builders 20 --tx-per-s 3000 --exits-per-s 250

| Three builders are seven times slower, and a block comes | The herd's p99, s | Other rescues': by courier; carried |
|---|--:|--:|
| Stripes, left to gossip and first offers | 5.34, and it fails | 0.16; 0.22 |
| Passed on | 4.63 | **1.65; 3.64** |

**So a starved builder's other rescues now wait while it takes a herd.** We did not trace where. Those that come on a courier's main link are judged among the repairs, which the herd used to be behind.
The old sender was not run in that trouble.

We guessed that carried rescues stand behind the herd in the intake, where both have one line for each link. The commit "Judge a herd that builders pass on beside their lone rescues, and not before them" gave herds a class of their own. Those p99s were 1.76 and 3.58 s, against 1.73 and 3.65, so it was removed. The next suspect is the link's express lane, which they also share.

## On one machine

    ferro bench --herd 15000 --nodes 44 --builders 40 --rate 100 --blocks 1 --block-interval 12

| Seeds 9401 to 9403 alternately, on 32 quiet cores | The closes' p99, s | Their median | Their acknowledgements' p99 |
|---|---|---|---|
| f7429a71, with warm coins | 5.86, 4.57, 4.97 | 2.95, 2.46, 2.87 | 5.55, 4.23, 4.66 |
| d86ee3c7, with cold ones | 5.27, 5.16, 5.48 | 4.40, 3.87, 4.52 | 4.12, 4.72, 4.22 |

**That misses the aim of 4 s, and is no better than the release. The median is worse.** None was late. All 44 nodes share those cores, so [their signatures and verdicts](starved-operators.md#the-roofline) need 2.9 s, and starve the operator.

The hostile benchmark passed all three seeds at d86ee3c7. The release was not run beside it.

| The worst p99, s | By courier | By gossip alone | By `sendrawtransaction` |
|---|---|---|---|
| All classes | 0.60, 1.22, 0.87 | 1.36, 1.26, 0.67 | **5.43, 5.28**, 1.97 |
| The aim | 0.35 | 0.5 | 1 |

The courier's worst was always `reorg` or `revived`. In two runs, both had a rescue by `sendrawtransaction` that took 4.9 to 5.4 s. In the third, one of the storm's took 4.7. That looks like the retry at 4.5 s, and is not traced.

## On many machines

The rehearsal at aa90ade1 had rules 1 to 4, with 52 relays on each host. **The herd still failed**, with 10,812 late, for two reasons that passing on cannot cure.

- **The operator had a ninth of a core.** It acknowledged the median close after 11.1 s, and the first builder had it 0.17 s later. A sound builder verified the herd over 20 s, as it came.
- **Five builders lacked 600 to 4,200 of the largest operator's 8,000 at the check.** The three that we looked at were wholly busy before the herd came, and one was a block behind. Most others lacked none, or under 4%.

A profile of an operator with 12 builders is flat. A close took about 190 µs of its main thread on a crowded machine, of which delivery had about a third.

## Wrong guesses

- **The first version passed nothing on, and the census passed it.** A courier's link is up before the builder's greeting names its features. Tests without gossip found that.
- **We meant to send later copies unasked**, in place of rule 3's questions. By reckoning they would have filled an uplink of 100 Mbit/s, and spent the link's credit on duplicates.
