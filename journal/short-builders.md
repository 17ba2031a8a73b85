# A builder that is short says so

**The problem.** In [the run of 12,000](run-of-12000.md#slow-builders), eleven builders had up to half of their cores stolen. They got rescues and blocks minutes late, lost their couriers, and made 57,818 of 82,259 packages late.

**The rule.** A builder that is short of time says so, and its fellows then give it every rescue in batches. It pulls or drops all else.

Nearly all figures are single runs on a shared machine, so trust only large differences.

## The failure, on one machine

`lab/tools/saturated-builder` gives one real builder 9,600 couriers, 78 relays and 39 fellows. It gets 11,300 carriers' messages and 57,000 offers a second, where the storm's healthy builders had 10,000 to 14,000 and 44,000 to 70,000. For 65 s it has 55% of what its main thread had used, and then 150%.

| d8508d99 | Late rescues | p50, s | Fewest couriers | Unread, MB | Recovers |
|---|--:|--:|--:|--:|--:|
| Not squeezed | 0 of 891 | 0.00 | 9,600 | 0 | |
| Squeezed | 238 of 2,210 | 4.4 | 7,716 | 37 | not in 35 s |
| Another seed | 62 of 2,199 | | | | in 23 s |
| Blocks of 30 MvB, for 125 s | 612 of 3,642 | 4.8 | 6,844 | 74 | not in 45 s |
| No thread for links, for 100 s | 644 of 3,093 | 6.5 | 5,148 | 53 | not in 50 s |
| Attacked | 108 of 2,119 | 1.9 | 7,650 | 59 | not in 35 s |

Five minutes on one block was not reproduced. The rig has no full pool, herd, reorganization or delay. It showed [four causes](bugs/saturated-builder-does-not-recover.md#cause), of which we had guessed one.

Unsqueezed, the main thread is 52% of the process and the links' thread 45%. Of the main thread's 307 ms a second, payments take 76, carried questions 50, rescues' own class 39, offering and serving 34, the 3.3 copies of each package 29, pool sync 28, answers passed back 17, heartbeats 11 and offers 7. Admission is 7.6% and blocks 2%, so the least that it could cost is about a tenth. Most of the rest is receipts.

## The trials

Each had 0.21 core where d8508d99 needs 0.37. Two figures are two seeds, of about 2,100 rescues each.

| Alone | Late | p50, s | Fewest couriers | Recovers, s |
|---|--:|--:|--:|--:|
| Nothing | 388; 207 | 6.1; 4.7 | 7,400; 7,822 | no; no |
| *Order:* one task for each lane | 48; 115 | 0.07; 0.12 | 7,837; 7,808 | 32; no |
| *Shed:* drop offers and patient messages when reading ahead is full | 42; 40 | 0.06; 0.07 | 7,076; 7,237 | no; no |
| The same from 64 KiB a link | 53 | 0.08 | 7,200 | no |
| *Pull:* say so once payments have waited | 23; 8 | 0.06; 0.05 | 9,119; 9,303 | 18; 2 |
| With that, *push:* two fellows give it each rescue | 3 | 0.06 | 8,562 | 12 |
| *Knock:* read couriers without credit ahead | 443; 216 | 6.1; 4.5 | 8,003; 8,829 | 33; no |
| Couriers stay while heartbeats come | 396 | 5.9 | 8,038 | no |
| One receipt for a payment, scripted only | 0 | 0.06 | 9,473 | 16 |

With *quiet*, carriers leave it out. With *trust*, 1,000 carriers' first rescues a second are judged as rescues. The *cuts* encode no message again to count it, and return early when no other builder is wanted. They save 9 to 11% of the main thread. One receipt for a payment would save 30%, and 20% of the links' thread, but a source would need another way to notice a censor. Sparing a builder's pool sync saved 1%.

| Together | Late | p99, s | Fewest couriers | Recovers, s |
|---|--:|--:|--:|--:|
| All but push, quiet and the cuts | 0; 0 | 2.5; 1.7 | 9,600 | 2; 0 |
| The same, with no thread for links | 71 | 32 | 9,595 | 6 |
| All but knock and trust; with full blocks; attacked | 0; 0; 0 | 1.4; 2.0; 0.9 | 9,176; 8,658; 9,528 | 3; 10; 13 |
| All; with full blocks; attacked; with no thread | 0; 0; 0; 0 | 1.2; 6.2; 1.0; 0.9 | 9,600; 9,509; 9,599; 9,600 | 0 |
| All, with 40% of its need | 0 | 2.9 | 9,544 | 0 |

So pull, push and quiet keep rescues on time, and knock keeps the couriers. Only the first three rest on no stranger's link.

## What was built

The trials' code was changed where it would not have stood a third of the builders being short, or an attacker. Those changes were reasoned, and not measured one by one.

| Question | Chosen | Instead of |
|---|---|---|
| When is it short? | Payments have waited 1.5 s without a break: in the sockets, for either thread, or in the intake. A pause counts for 0.1 s. It ends 12 s after the last backlog that is not the strangers'. | 0.6 s, which a healthy builder's burst reaches |
| How does it say so? | Both bits of its heartbeat, so d8508d99 spares it too | A new field |
| How many may be? | Each says so, and listeners spare the two thirds that have said so longest. That has room for 14 and for ten liars, and a burst takes no place from them. Short builders do not count toward "most are silent" or "many are strained". | None beginning once a third are strained, which 14 of 40 would have met |
| Who gives it a rescue? | Four fellows, each by its own lot, from 2 s before it said so until 12 s after. Ten hostile ones among 26 hold back one in 70. | Two neighbours in the list, of which ten hostile ones in a row hold back a third |
| What do carriers leave out? | Only what the fellows give: a contract's package of up to 4 KiB. The builder that it enters by does the same. | Everything, which left large rescues to a retry |
| What is shed? | A link's own backlog of 64 KiB or more, once it has no room. A fellow's link always has 256 KiB. | Whatever a link holds when a total is full. Anyone could then have had honest payments dropped, and no stranger could have carried one of over 8 KiB. |
| Who may knock? | A stranger that has lately cost under 2 ms, and all of them for 0.15 core | Every stranger, which gave a flood the rescues' share |
| What keeps a lane in order? | The mailbox, [whatever a link's class](bugs/link-thread-reorders-a-lane.md) | One task for each lane alone |

## The checks

The rig now times payments too, and asks for no ban and a recovery within 5 s. **Every run failed on payments.** The load is that of all 32 cores, where compilers ran. From the third row on the builder had a real-time priority, and from the seventh the scripted peers too.

| The rig, in the order of the runs | Load | Late rescues; p99, s | Late payments | Fewest couriers | Recovers, s |
|---|--:|--:|--:|--:|--:|
| Compilers left it half of its share | 83 | 631 of 2,061 | | 7,938 | no |
| The same | 85 | 428 of 2,078 | | 7,979 | no |
| Without the links' thread's queues in the signal | 56 | 0; 1.1 | 1 of 11 | 9,600 | 0 |
| With them, and the best payments first | 25 | 0; 0.9 | 155 of 2,614 | 9,600 | 0 |
| In order. The real fellow, whose offers all pass on, was short itself. | 115 | 0; 0.9 | 791 of 2,570 | 9,600 | 0 |
| Ten fellows withhold | 115 | 0; 0.9 | 8 of 2,578 | 9,600 | 0 |
| As it is | 111 | 0; 1.3 | 233 of 2,559 | 9,600 | 0 |
| No thread for links | 95 | **255 of 2,037** | 2,139 of 2,656 | 9,592 | 26 |
| Attacked, with 34 bans | 111 | 0; 0.9 | 1,204 of 2,591 | 9,599 | 0 |
| Full blocks | 113 | 0; 0.9 | 916 of 4,549 | 9,600 | 0 |
| No thread, with unread sockets in the signal | 80 | 0; 2.9 | 589 of 2,657 | 9,600 | 0 |

Only the last run had that last change. In the first two it had 0.09 core, which is about what its rescues alone take, so the rule has a floor.

*Among twelve real builders with four squeezed, one run had none of 11,720 timed packages late. That result is void: the load took the squeezed builders for stopped, and did not wait for them. [The mended check](second-run-of-12000.md#the-gate) passes.*

| `ferro sim census`, seed 1 | Short | The slowest rescue, s | Late payments |
|---|--:|--:|--:|
| `some-short`, 100 nodes at 100 tx/s | 7 of 20 | 1.7 | 0 of 169 |
| `short-and-censors`, the same | 7 of 20 | 2.7 | 33 of 169 |
| `all-short`, the same | 20 of 20 | 5.7 | 0 of 159 |
| `some-short`, 300 nodes at 3,000 tx/s, before builders left the short ones out or pulled in order | 14 of 40 | 7.8 | 33 of 166 |

All recovered. No larger network was simulated. The nine older troubles passed with seed 8501, among 24 or 100 nodes.

## Random loss

A line that loses packets at random [passed for full](bugs/lossy-line-starves-a-builder.md). Now the builder still narrows, and then looks at what that did: losses that go on with a third less traffic each way, and no queue, are ignored for a minute. The case with 6% loss passed in its one run. `narrow-builder` was not run again.

Three other ways were only reasoned. The kernel's count of segments out of order falls with the rate for random loss too. A window that never goes below the demand keeps a full line full, and its rescues late. Asking for a queue before narrowing misses a line whose queue is short.

## Wrong guesses

- **That offers are dear.** They are 2% of the loop.
- **That reading couriers sooner is the cure.** Alone it does nothing for rescues.
- **That couriers could wait on heartbeats.** As many hung up, probably since a deferred write waits for the same starved turn.
- **That pulling may end when no payment waits.** A spared builder is passed none, so it flapped, and 37 rescues were late.
- **That the main loop sees its own backlog.** When the links' thread is the slower, the mailbox keeps running empty. The builder said nothing for over 15 s, with 33 MB unread. With that thread's queues counted it took 2 s. With no such thread, reading was the slowest part, and it never said so until unread sockets counted too.
- **That a builder which has recovered can give rescues at once.** Carriers still leave it out, so it has none to give, and a rescue had one copy for four.
- **That the best payments should be pulled first.** The cheapest then waited 29 s.
- **That the simulator's short builders lacked only sparing.** Each carried rescue that entered by a builder still came singly, and wanted a signature. Leaving those out, and pulling in order, took the late payments from 42 to none among 100 nodes.

## Not done

[A later page](short-builders-pulling.md) has what was changed since.

- **Busy, swamped, congested and narrow are still states of their own.** They are for a full network, where four copies of each rescue would take much of a narrow line, and an attacker can make every heartbeat late. Only the allowance of a third, and trust's test for a backlog, were deleted. Skipping renewals while behind, and the weight for catching up, could be tried next.
- A short builder still serves blocks and pool sync, and [some of its payments are late](bugs/payments-are-late-at-a-short-builder.md).
- A builder that has had time to spare for 12 s stops saying so, and may be short again 2 s later.
- A courier's own offer is judged among repairs, at weight 12. One `/metrics` call takes 4 to 7 ms of the loop with 9,600 links.
- No cheap large cut shows for a relay. Among 432 nodes, main threads were 53% of a host, with no function over 2.3%, and signatures 23%.
