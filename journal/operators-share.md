# What a herd's operator gets of a shared host

## The problem

[The two shifts](shifts.md) were to give a herd's operator the cores that its 51 neighbours take for blocks. No large run has timed them validly, and every rehearsal at that density had 9,000 or more of 15,000 closes late.

    lab/tools/starved-operator DENSE_CORES OTHER_CORES 16 target/release/ferro --rate 2500 --block-interval 240

Sixteen relays that take no calls share two cores, and the last gets 8,000 closes. One builder and four other relays have two more. In the runs below the benchmark's own process also ran on the dense cores, as a host's tunnel does.
Builds had no LTO, compilers ran beside them, and each thread's time was read from the kernel every second.

**The first rig showed nothing.** `ferro bench --herd` sends payments to every relay, so all were in the foreground. `--bystanders` mends that.

## The roofline

The closes need 0.8 s of signatures, which other threads verify, and 1.0 to 2.9 s of the main thread, by how crowded the caches are. For ten seconds with some room, that thread needs a third of a core.

| Of the main thread, in the herd and the 4 s after, with six builders | |
|---|--:|
| Judging and drafting, before the write | about 18% |
| Admitting and reconciling, after it | about 18% |
| Delivery: offers, questions and receipts | about 20% |
| Gossip, and the other operators' closes | about 25% |

No function has 5%. Judging a call once, and not three times, might save a tenth, in the code that decides what is saved. **So the call was not made cheaper**, and the thread was given more of a core.

## What stood in the way

1. **Niceness ends at 19.** The lab started relays at 10, so the background gave way by nine steps, or seven times. Each neighbour has two or three such threads around a block: its loop, the block's jobs and gossip's verifier. The operator's loop got 0.15 core.
2. **A block's jobs kept the priority of the shift that started them.** With 1,500 real signatures a second, starved loops came forward for 0.1 s, and started jobs that ran for half a minute. Those took 1.2 of the 1.7 cores that the relays had, and left each loop 0.02, so all went on coming forward. The operator's got 0.07. That overload feeds itself, and any submission can begin it.
3. **By reading, the threads that read a herd's coins could be ones that the background had started.**

## The rules

1. **The background gives way by 14 steps**, or 22 times. The lab starts all relays at `nice` 5, and not 10, so that this fits. Their background is at 19 as before, and the operator has what its neighbours have. That is a change to the lab since the first run of 12,000.
2. **A block's jobs always give way** at a relay that has shifts.
3. **A starved loop comes forward for 30 ms**, and not 100, since it then weighs three times as much. By reckoning, all of them together take at most a quarter of a host.
4. **With 256 calls waiting, rescues weigh 1,000**, and not 96, for ten seconds in forty. All else then has a seventh of the loop.
5. **Wallets have readers of their own.**

## What they gained

| Seeds 11 and 12, in turn | The operator's loop had, of a core | It verified and saved for, s | The median acknowledgement, s | Late, of 15,000 |
|---|--:|--:|--:|--:|
| Before | 0.23; 0.22 | 5; 9 | 3.4; 5.0 | 8,193; 6,930 |
| Rules 2 to 5, at `nice` 10 | 0.18; 0.19 | 14; 15 | 7.6; 4.5 | 5,503; 6,239 |
| **All** | **0.36; 0.33** | **5; 3** | **2.3; 1.3** | **5,424; 0** |

With seed 1, the operator took 16 s at 0.15 core before, at 3,000 tx/s, and 8 s at 0.27 with all rules, at 2,500. Late were 3,485 and 5,749.

**These runs are noisy, and only one passed.** Another benchmark shared the four cores during the table's runs. The builder and the other operators filled their two, and the last two columns count their closes too. That probably explains the late ones with all rules, and is not traced.

**Rule 1 is the only gain that is shown.** Without it the others did worse than nothing, which may be that noise. They were not timed apart, and the overload of rule 2 was not run again.

## What lost

**`SCHED_IDLE` for all background threads** gave the operator as much in one run, 0.27 core and 7 s against 0.15 and 16, with no change to the lab. It was set from outside, and never built.
Such a thread has 0.3% of a core beside any ordinary program, and a wallet's call waits for it to hand the loop over. The neighbours' loops also came forward more, with 0.23 core against 0.14.

## What it costs, and what is left

- Beside one busy program of its own priority, a relay with `gossip_verifiers` has 4% of that core for blocks and gossip, where it had 10%. A late block no longer gets more.
- With 40 builders the operator has more answers to read than here. A host that loses a third of its cores may still be late.
- **A relay's cost in the storm was not cut**, and whether starved relays still return to offers was not measured. Each still verifies the whole herd, which is 1.5 s.

## After a cut

[The cut of the run of 12,000](../results/scale/12000/cut.txt) began with builders that were still full from the storm. Builder 0 ended it five blocks behind, and even the survivors' p99 during the cut was 5.6 s. So its 486 late packages are probably [that bug](bugs/saturated-builder-does-not-recover.md) more than the healing. They were not traced one by one.

    ferro sim census --trouble level-sides --nodes 40 --builders 12 --tx-per-s 3000 --exits-per-s 10 --seed 21

At 0ac83ce4 the slowest rescue took 4.4 s from the healing by courier, and 5.9 s carried. The slowest of 347 payments took **10.5 s**, with a p99 of 7.9. That is [what was left before](returning-builders.md#what-is-left).
Relinking was not changed, and forty nodes do not show it. By reading, no rescue waits for it: fellows push what a builder has missed, and all rescues while it is short of time.
