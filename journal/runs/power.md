# Power cuts and destroyed machines

A check apart from the node's code made five runs of a release build of `42f53de`, on real virtual machines. There were 109 power cuts and 20 destroyed machines,
while 1,595,670 submissions were acknowledged. **No record was lost from a disk that still existed, and no answer was wrong.** Two runs broke a promise about time.
Neither cause is fixed, and no run was repeated.

## Method

Eight machines of two cores ran twelve nodes. Four had a builder and a relay, and four had one relay. A ninth sent the traffic and kept the record.

    ferro net plan --hosts hosts --plan plan.toml --nodes 12 --builders 4 --remote-rpc --block-interval 10 FLAGS
    ferro net host --plan plan.toml --host THIS_HOST --dir DATA       # on each, and again after each fault
    ferro net list --plan plan.toml --dir DIR
    ferro faults --watch --dir DIR --seed SEED --rate 1000 --seconds S
    ferro check --dir DIR --expect tools/expected-failures            # once the faults are noted in DIR

- **A power cut** kills the machine's programs and drops what they had not synced. They start again 1 to 3 s later. It counts once for each machine: eleven hit all eight,
  two hit three, and 15 hit one. Of the 109, 37 came within 1.5 s after a block was due, and 18 while the disk was held to 40 operations a second.
- **A destroyed machine** falls silent. A new one takes its address after about 40 s, with an empty disk. Nine had a builder. Once two were gone together.
- **A lost disk excuses every earlier record of that node**, even in a lookup from before the loss. So no machine lost power before it was destroyed in the same run.

## The runs

The judgements (`070efa2:results/faults/42f53de`) have the measurements and the noted faults beside them.

| Seed | Flags, and slow disks | Seconds | Power cuts | Destroyed | Acknowledged | Lost | Timed | Late | Slowest by its clock, s | Missed deadlines | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 2701 | | 360 | 13 | 4 | 360,081 | 0 | 10,559 | 0 | 4.8 | 0 | `promptness`, once |
| 2702 | `--outbound 4 --set chain.keep_bytes=8000000` | 390 | 30 | 6 | 382,256 | 0 | 11,503 | 0 | 4.9 | 0 | |
| 2703 | one slow disk twice, and all eight twice | 390 | 29 | 5 | 376,434 | 0 | 11,451 | **95** | 18.7 | 0 | `delivery/late` |
| 2704 | `--outbound 4 --latency world --no-courier-every 5` | 350 | 29 | 5 | 345,544 | 0 | 10,441 | 0 | 5.2 | 0 | |
| 2705 | all eight slow, once | 130 | 8 | 0 | 131,355 | 0 | 3,795 | 0 | 6.6 | 0 | |

In 2703 another 22 took over ten seconds, but not without the time in which no builder ran. The schedule of 2701 ran behind, so its last cuts were replaced by one of all machines.
Run 2705 was made to trace 2703, and does not stand in for it.

## A start offers open records no sooner than settled ones

In 2701 a cycled victim came back at once. Then every machine lost power. Its relay answered calls again, and showed it `waiting` for 1.4 s, although it would have
accepted it. The judge allows one second. It confirmed in the next block.

A start gives every record a look, the best feerate first and then the oldest. It does not know yet which have confirmed. By its share of the traffic that relay had about 20,000, nearly all confirmed. It was
also answering the auditor's 3,000 lookups. So an open record waits for every settled one that pays as much, and the wait grows with the records that are kept.
Looking at the newest first might cure it. We did not try that.

## A slow disk with a cold cache stalls the main loop

The late packages of 2703 were all sent in two spells, of 18 and 15 s, in which every disk was held to 40 operations a second. Each began about ten seconds after a power cut.
One slow machine, which had not lost power before, made nothing late.

- **In the first**, two relays shared a disk with a builder, and both had just restarted. They took 7 and 11 s to acknowledge at the median, and up to 14 s. The wallet does not leave a node that is only slow.
- **In the second**, acknowledgements mostly took under 3 s. But most rescues from three relays did not reach every builder before the next cut, while those from three others took 1 to 2 s.
  In the four looks that found a package missing for over a second, the same builder lacked it. That builder took 1 to 2 s to answer a batch of lookups, and showed a block 4 s late.

In 2705 we slowed every disk for 31 s, nine seconds after a power cut, and sampled each thread in `/proc` 20 times a second. The threads that save packages were in `fdatasync` for 62 to 97% of the time.
The main loops of seven relays were reading block files for at least 18 to 36% of it. A look at a record asks the chain on the main loop, and the auditor asks about old records all the time, so it is probably that.
No builder's loop did as much in this run, and nothing was late.

So the cause of the second spell is not shown. It fits a known limit: [a builder that has restarted gives no courier credit](../dialling-again.md#what-is-left), and a busy courier then falls behind if the builder is slow.

## What these runs do not show

- **A package that only a destroyed machine had is gone.** The measurement found 127 ordinary transactions neither confirmed nor at the builders, and none in the run that destroyed nothing.
  The [gateway](../../docs/replication.md) is for that, and was not in these runs.
- Only 28 of 185 first tips after a restart could be judged, since most nodes started together with a peer.
- A machine that lost power was back at once, so its peers got resets. Only the destroyed ones were silent.
- Pools never filled, and no chain was longer than 50 blocks.

## The rehearsal

One run of `edc33df` (`070efa2:results/faults/edc33df/machines-2601.txt`) had 21 power cuts and two destroyed machines. It failed: 995 of 9,840 packages were late by up to 39 s, and 56 rescues missed their deadlines.

The recording wallet was to blame. It leaves a node that its monitor has found stopped, and at that commit the monitor ignored a call that timed out. So a silent machine
counted as running until its successor refused a connection, and the wallet waited on it, 30 s to a call. Since `e1c15f8` the monitor also tries a closed port of that machine, and gives it up
after 4.5 s in all. That time is charged to the package, and is why the slowest took about 5 s above.

Its eight records that `ended-early` were acknowledged in the first moments, before the noted loss of their disks began. With the loss noted from before the traffic,
the same record (`070efa2:results/faults/edc33df/machines-2601-judged-again.txt`) has none.
