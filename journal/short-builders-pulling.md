# What a short builder spends its time on

**The problem.** With [the rule for short builders](short-builders.md), `lab/tools/saturated-builder` still failed on payments. We took that for the busy machine. On cores of its own it failed too, and on rescues as well.

**The result.** Two causes of late rescues are cured. [Payments are still late](bugs/payments-are-late-at-a-short-builder.md).

## On an idle machine

A release build of a798e677 ran on 32 cores without steal, eight rigs side by side, with seeds 8811 to 8813. It also has one receipt for a payment and cheaper links, so 55% of its need was only 0.09 to 0.12 core, or 0.17 to 0.18 with no thread. **No rescue was late, and two runs of twelve passed.**

| Form | Rescues' p99, s | Late payments | Fewest couriers | Recovers, s | Late payments with 80% of its need, seed 8811 |
|---|--:|--:|--:|--:|--:|
| Plain | 1.2; 1.1; 1.1 | 1,125; 267; 6 of about 2,600 | 9,600 | 0 | 0 |
| Attacked | 1.0; 1.1; 1.1 | 185; 57; 78 | 9,554 | 3 | 0 |
| No thread for links | 1.0; 0.9; 0.9 | 1; 0; 0 | 9,600 | 0 | 0 |
| Full blocks | 1.5; 1.9; 1.1 | 1,678; 1,178; 1,364 of about 4,500 | 9,600 | 0 | 201 |

On a slower machine, with seeds 8821 to 8823, no rescue was late either, and seven runs of twelve passed. Late payments were 0, 104 and 0 when plain, none when attacked, 627, 0 and 0 with no thread, and 5, 411 and 3 with full blocks.

## The runs on the way

Each row is one run, with seed 8801 and a build without LTO. Twenty other cores were compiling. The host stole 18 to 40 s of a run's 80 busy seconds, and the machine's speed moved twofold within a run. The rig takes its *need* from the first 15 s, in which the builder was then already full. So these runs were harsher than 55%, and only large differences count.

| Build | Form | Late rescues of 2,147; p99, s | Late payments of 2,566 | Fewest couriers |
|---|---|--:|--:|--:|
| 0ac83ce4 | Plain | 0; 6.2 | 1,613 | 9,536 |
| | Attacked, and disturbed by a profiler | 348 | 2,007 | 9,343 |
| | No thread for links | 952 | 2,472 | 8,285 |
| Pulling weighs 80, and fellows give every small package | Plain | 39 | 1,016 | 8,927 |
| | Attacked | 284 | 1,123 | 8,078 |
| | No thread | 409 | 1,305 | 9,427 |
| With that, fellows are read in a class of their own, and junk is dropped | Attacked | 0; 7.8 | 1,172 | 7,538 |
| | No thread | 1,083 | 1,777 | 6,003 |
| Pulling weighs 48, and fellows give only rescues | Plain, with both threads on one core | 2; 6.4 | 1,657 | 8,049 |

Only one pair had the same conditions: seed 8802, a fixed quarter of the time for 45 s, and the two threads pinned apart.

| | Rescues' p99, s | Late payments of 1,468 | Fewest couriers |
|---|--:|--:|--:|
| 0ac83ce4 | 7.1 | 945 | 9,565 |
| The last build above | 1.05 | 804 | 9,599 |

## What was changed

Only the first was measured by itself.

| Change | How we knew |
|---|---|
| **Builders' links are read in a class of their own.** | Within a class the lightest link goes first, so fellows' batches waited behind 9,600 couriers and every attacker. Half of the batches' bytes were being read. Attacked, late rescues went from 284 to none. |
| Carriers leave it out of every small package, and it pulls those that are no contract's. | Those were half of the packages. Carried copies and their signed answers took a fifth of the main thread, in an attacked run. |
| It takes only 50 new packages a second from carriers that are no builders. | One trusted request earns a millisecond of credit, which paid for fifty of junk. So 1,500 idlers were all judged among the rescues. |
| Pulling weighs 48 and repairs 24, in place of 12 each. | With 80 and 12, couriers' offers were answered at a quarter of their rate, and rescues had under half of the time. |
| A narrow window is refilled only when three quarters are free. | When behind, it fetched 2,086 payments a second in 1,212 messages. |
| Offers that have waited through a block are checked against it. | By reading, each was otherwise asked of ten fellows. |
| It lists only what relays bring, spares its pool sync, and beats as a narrow builder does. | Listing was 6% of the main thread, and sync 4 to 5%. Heartbeats were up to 2,000 writes a second. |
| The transport counts received bytes. | Encoding each message again for that was 5% of the main thread. |

What is left is flat. Admission is 12% of the main thread, the loop's own steps for each input about 14%, and nothing else is over 5%.

## What lost

- **Giving every small package** (65740d51). It doubled the batches, and rescues then stood in one line behind packages without a deadline. With no thread for links, their median was 62 s.
- **Counting a withholder's delay by the clock, and not in ticks.** In the simulator late payments went from 27 and 19 to 29 and 25. It was not committed.

## Wrong guesses

- **That cores of its own make a quiet machine.** While other cores are overloaded, the kernel often leaves both of the builder's threads on one core. A virtual core that halts every 20 ms is also woken late.
- **That idle-class spinners would keep those cores awake for nothing.** Steal fell under 1%, but the builder then got half of its share, and over 1,200 rescues were late in both such runs. It had 0.08 core, which is under the floor.
- **That weight was what pulling lacked.** With 28% of the time it took 750 payments a second. Offers and ticks used the rest.

## The rig's limit moves

The rig gives a builder 55% of what it used when healthy. A short builder must still admit everything once, answer its couriers and beat. So whatever makes only a healthy builder cheaper, as one receipt for a payment does, brings that share nearer to the floor.
