# A builder that returns gets its fellows' rescues

## The problem

In [the rehearsal of 312](rehearsals-with-faults.md#why-the-healed-cut-was-late), ten builders were cut off for a minute, and 74 timed packages and payments reached them over ten seconds after the healing.
In the next one those builders were wholly busy for 10 to 35 s, and took 4,000 to 16,000 transactions a second. A rescue is one of 200,000 then, and nothing put it first.

Its source does not help in time. It gives up on a builder that it does not hear. Afterwards it must hear a heartbeat, dial, ask, and send a repeat, which is served among the repairs. Among 12,000 nodes the heartbeat alone can take 7 s.

## The options

Only the last two were built.

| Option | Verdict |
|---|---|
| Sources keep confirmed payments, and send them again | About 135,000 requests and signed answers at each of those builders, which is several times the work of the block that has them. |
| Builders push all that a fellow has missed | The same transactions as the block and pool sync bring, and a queue of over 100 MB. |
| **Builders push only rescues** | About 2,000 of them, as soon as two builders have a link. No source sends more. |
| **A source keeps any confirmed contract's transaction** | It kept [only packages](bugs/confirmed-rescue-from-sendrawtransaction-is-forgotten.md). These are few. |

## The rule

A builder keeps the contracts' transactions that couriers and carriers bring, for as long as some fellow has not been heard since: at most five minutes and 12 MiB.
When a fellow says that it is ready after 8 s without that, it is sent [the herds' message](herds-passed-on.md). Those on one side share the work by each rescue's txids, so that two send it. What has been replaced is left out, and what has confirmed is not.

## What it gained

    ferro sim census --trouble level-sides --nodes 40 --builders 12 --tx-per-s 3000 --exits-per-s 10

Three builders are cut off, of which one is seven times slower, and each side makes a block. These are seconds from the healing until all twelve hold it, in one simulated run each. The last row has a slightly later base.

| The p99; the last | Rescues by courier | Carried rescues | Payments | A builder's kB/s of passed rescues, for 5 s |
|---|--:|--:|--:|--:|
| Without | 4.3; 7.4 | 5.5; 9.4 | 9.3; 11.2 | 288 |
| All that couriers bring is pushed | 6.4; 6.9 | 6.5; 6.5 | 11.4; 13.0 | 2,418 |
| **Only contracts' transactions** | **3.0; 3.9** | **3.0; 3.0** | 8.7; 10.4 | 509 |

**The first version was no better than nothing.** We had taken what a courier brings for rescues. But payments also go by courier once builders are silent, and they were ten times as many.

## Payments

[Among 7,404 nodes](run-of-7404.md#the-healed-cut), 52 payments that were still pooled at the healing came late. We first blamed their sources, which forget a payment once it confirms. But that was 8 s after the healing, and the first row of the table above still holds. They should have come by pool sync long before.

In a later rehearsal a returning builder was listed 175,000 offers a second, and found 2,400 among them. In a profile of one with eleven fellows, pool sync's lists and sketches took 24% of the main thread, and the intake 11%. [The cause](bugs/returning-builder-lists-every-pool-in-turn.md) was that all passes took turns.

Here a builder with 40,000 payments of its own is linked to 30 fellows that have 120,000 others. The round trip is 0.2 s, time is virtual, and judging takes none.

| Passes that wait for no turn | It has all, s | Offers listed to it | Chunks that it named |
|---|--:|--:|--:|
| None, as before | 9.0 | 3,451,000 | 12.3 million |
| 2 | 5.1 | 605,000 | 4.6 |
| 3 | 4.8 | 734,000 | 4.8 |
| **4** | **4.9** | **870,000** | **5.2** |
| 8 | 5.2 | 1,417,000 | 6.8 |

Four leaves room for one that is slow or hostile. What remains is a round trip for each page of 8,192. Starting each fellow at another feerate would save that, and lose the order of best first. It was not built.

**The class by which a node catches up now has a weight of 80.** That is the chain while a near block is awaited, and then gossip while a builder's passes find much. They had 24 and 12, beside 64 for the payments that sources send again one by one. Its gain at a builder was not timed by itself. [At a starved relay](bugs/starved-relay-stays-on-one-block.md) it was.

**With eight fellows, both changes together gain little.** A real builder with a core of its own was cut off for 50 s at 3,270 tx/s, and then lacked 111,000 pooled transactions. It had all of a sample of 200 after 6.4 s, for 7.2 before, and its main loop was busy for 5.7 s of the first ten, for 6.4. That is one run of each, without LTO.
One machine had no room for thirty real fellows, so the run's lateness itself was not reproduced, and only a large run can show that it is gone.

Relinking was left as it is. It is [bound by the builder's key exchanges](crowded-builder.md), so quicker dials would only take time from the above.

## What is left

- **Ordinary payments can still be late at a slow builder.** It has a minute's traffic to judge, and every fellow reads its whole pool too.
- No run with over 200 nodes has ended, and none on real processes.
- Among 200 simulated nodes, a builder had 5,800 packets a second of asks for heartbeats in the 5 s after the healing, against 110 before. By reading, most are between builders and their gossip peers, and so do not grow with the network. That is not shown.
- A rescue of over 4 KiB is left to its source, and so is one whose coins only the other side's block has.
