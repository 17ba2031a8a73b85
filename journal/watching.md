# Watching and arming

## The problem

Nothing told a wallet that one of its 900,000 funding outputs was spent, short of parsing 101 MB a block. A justice could not be left with a node, since its parent is missing.
The goals were 900,000 outpoints and 5,000,000 armed records at 64 bytes of memory each, 50 ms of CPU a block, and 10 s from a start to the first answer.

## Decisions

| Question | Chosen | What else was considered |
|---|---|---|
| Where do they live? | As rows of one table, in the packages' store and log. Memory has the store's 13 bytes, 11 for each name in the index, and 11 to 15 for a funding. | As records of the catalog, which takes 88 bytes before any index. In a second store, whose applied index could differ from the first's after a crash. |
| How is a row named? | By a slot that is used again, so keys stay dense and the index needs no map from slots to keys. An entry says what some slots now hold, and can be applied over any later state. | By the log's index, as packages are. One entry has 2,048 rows, and the store would take a page for each. |
| Who records a spend? | Each member, for itself. "This block spends that outpoint" stays true when the block is undone, so it needs no order. Refills and backups carry those findings. | The leader, in the log. Then a spend that came during an election has no owner. |
| What is a cursor? | A block and a serial: all spends of the rows up to that serial, up to that block. | A height alone misses the old spend of an outpoint that was added later. A number in a list of spends differs between members. |
| How is an undone spend listed? | By one height, above which to forget. | As items. A member that never saw the block could not list them. |
| What does a start rely on? | A saved mark of the same form, from which the scan goes on. Only where a block is missing is every row checked against the coins. | Checking every row at each start, which is 5,900,000 lookups. |
| What is firing? | A move. Each member parks an ordinary record, and the row goes once that is durable. | Keeping the row, which would fire again after its wallet had bumped the record. |
| Is a long call atomic? | No. It goes 2,048 rows at a time, and repeating it is harmless. Only the quota is checked for the whole. | One entry. Watching 300,000 known outpoints again would read the disk 300,000 times in one turn. |
| How is a channel's list kept? | In a B-tree, with one word in the index for the whole channel. | All in the index, whose insertions are linear in the rows that share a tag. A busy channel has 50,000. |

## Measured

`ferro bench-watch`, in release builds without LTO or a renewed profile. Its two builders, three members, gateway, load and wallet shared three cores, on a machine at a load of 60 to 180.
So the times by the clock are those of an overloaded node. [A later run](runs/earlier-figures.md#watching-and-arming) has more.

| Change | Before | After |
|---|--:|--:|
| A scan of the store reads neighbours with one system call. CPU of a start with 5,900,000 rows, s | 16.5, under a profiler | 7.6 |
| A start inserts into the index 32 words at a time, with prefetching | 7.6 | 7.1, under a profiler |
| Both. A killed member lists spends after, s | 15.3 | 6.4 |
| Both. Peak memory for an armed record, bytes | 89 | 59, 65 and 66 |
| The log is compacted by bytes too. Peak memory for an outpoint, bytes | 95 | 44 |
| A block is scanned in 6 turns, not 21. From the tip until 20 justices are at the builders, s | 0.58, 0.94, 0.78 | 0.25 to 0.81 in six blocks |
| 512 records fire in a turn, not 64. The same for 15,000, s. [Firing](firing.md) has other tries | 7.9, 10.9, 11.1 | 7.3 |

We first guessed that an outpoint's 95 bytes were the start's buffers. They were the group's log, which kept 1,024 entries however large.

The scan itself was never slow: 21 slices of 2 ms. But each waited 40 ms for its turn, behind the tidying of the pool and the looks at confirmed payments.

## What went wrong

- A refill told the table's pieces from the packages' by a first byte that the latter did not have, and [one piece in 256 stopped it](bugs/packages-are-taken-for-watches.md). The promise check found that within twenty minutes.
- An armed record that was abandoned told no event, and a full quota refused its abandonment.
- A late copy of `armpackage` could outlive `abandonpackage`.
- With its justice armed, the LDK example's own penalty is refused, since ferro has got there first. That is harmless, but its older test now disarms the channel.

## Checks

`cargo test -p ferro-node misses_no_spend` has a wallet follow cursors from member to member, and arm, abandon and be cheated, under power cuts, emptied disks, pruning and reorganizations, also between two pages.
`WATCH_SEEDS=0..300` runs more histories. The promise check has the profile `watching`.

## What is left

- The cost of 15,000 firings grows with the builders, and [misses its 3 s at 40](#starts-restores-and-forty-builders). Followers could leave the first second of delivery to the leader.
- A start under traffic also hashes every ordinary record, 600,000 after three blocks, and then catches up with the log. That keeps it over 10 s.
- A run of full size with cores for each process, and one with a cold cache. A start reads the whole store twice, 2.1 GB here, so a slow disk will miss the 10 s.
- Once many slots have been used again, neighbours by key are no longer neighbours on disk, and a start goes back towards a system call for each row. It could read in the order of the disk.
- When a channel closes, each of its other rows is read and noted. One finding for the channel would do.
- A transaction is looked up twice, in the pool and in its block. Tags of 32 bits cost about 1,000 needless reads of the disk for each full block, and as many for the pool.
- The example arms only the cheat's own balance. LDK signs no justice for an HTLC ahead of time.

## The first whole run

`ferro bench-watch --seed 4` gives a group of three 900,000 outpoints and 5,000,000 armed records through its gateway, and cheats it under the main benchmark's traffic.
Two builders, the members, the gateway and the load shared three cores of an overloaded machine, with warm caches. The justice is timed from when a member has the cheat until both builders hold it.

| | Goal | One run |
|---|--:|--:|
| Justice for a cheat in the pool, p50 / p99, s | p99 0.5 | 0.016 / 0.11 |
| For 20 cheats in each of three full blocks, s | 0.5 | **0.61**, **0.54**, 0.45 |
| For 15,000 in one full block, s | 3 | **7.3** |
| Peak memory for an outpoint / an armed record, bytes | 64 | 44 / **67** |
| From a kill to the first `listspends`, s | 10 | 8.4 |
| The same under traffic, just after those 15,000 | 10 | **22** |
| From an emptied disk, s | | 42 |
| Outpoints / records added a second | | 105,000 / 29,000 |

## A run with cores enough

`ferro bench-watch --seed 5` gives a group of three 900,000 outpoints and 5,000,000 armed records through its gateway, and cheats it under the main benchmark's traffic.
Two builders, the members, the gateway and the load shared ten cores, with warm caches, simulated signatures and no delays on the links. The justice is timed from when a member has the cheat until both builders hold it.

| | Goal | One run |
|---|--:|--:|
| Justice for a cheat in the pool, p50 / p99, s | p99 0.5 | 0.001 / 0.006 |
| For 20 cheats in each of three full blocks, s | 0.5 | 0.11, 0.15, 0.13 |
| For 15,000 in one full block, s | 3 | 1.75 |
| Peak memory for an outpoint / an armed record, bytes | 64 | 44 / **65** |
| From a kill to the first `listspends`, s | 10 | 6.0 |
| The same under traffic, just after those 15,000 | 10 | **11.5** |
| From an emptied disk, s | | 16.5 |
| Outpoints / records added a second | | 151,000 / 61,000 |

By a profile of a follower, scanning a full block takes about **65 ms** of CPU, against a goal of 50. Looking up a minute's arrivals in the pool takes about 120 ms more. An armed record takes 400 bytes of disk.

## Starts, restores and forty builders

That run missed three goals. Profiles on three crowded cores, of a lone node with 5,900,000 rows, led to these changes. The first two were timed together.

| Change | Before | After |
|---|--:|--:|
| The index's size is saved, and a start sets that aside at once. Peak memory, MB | 382 | 336 |
| That, and a scan of the store walks its index in place of a search for each record. CPU of a start, s | 7.9, 6.6 | 5.3, 5.0, 5.5 |
| The scan of a block prefetches only inputs. A model with 180,000 scattered transactions and 11,600,000 words, ms | 26.8, 25.7, 27.4 | 25.6, 23.6, 23.8 |
| It also prefetches the index's next line | the last | 22.0, 22.2, 20.0 |
| A restore has four batches of armed records in flight, and a record is no longer quoted in an error that was thrown away. To a lone node, s | 228 | 119 |

We guessed that a small index of its own for coins would stay in the cache. In the model it gained nothing (26.2, 25.9, 25.4), nor did prefetching in batches of 64.

In real members, five scans of 165,000 transactions then took 40, 41, 47, 52 and 120 ms. That is a temporary timer around `read_block`, less the time that the thread waited for a core. It includes waits for the disk, which may explain the last.

With 40 builders and real signatures, 15,000 cheats took 6.8 to 9.2 s in six runs on idle cores, where two builders and stand-in signatures had taken 1.75. A member's own pool had them all only after 5.4 to 7.5 s.
With 16 builders, each member's main loop spent 6 to 7 s on them. The profile was flat, and its largest part was searches of B-trees. Each of the three members sends every justice to every builder.
A member that was killed just then needed 9 to 47 s to answer, although it starts in about one when all is calm.

The promise check found that a relay with `chain.keep_bytes` could prune a block before the scan had read it, and then told of a spend without its transaction. Pruning now waits for the scan, for up to 256 MiB.
