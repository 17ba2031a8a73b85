# A relay on a shared host works in two shifts

*[Later changes](operators-share.md) made the ten steps 14 and rule 3 shorter, and have a block's jobs always give way.*

## The problem

The herd's largest operator failed [every run on shared hosts](run-of-7404.md#before-12000-can-pass). It gets 8,000 closes with a block, just as its 51 neighbours connect that block.

Temporary probes logged each main loop's time by class, and its wait for a core. The operator's loop ran for 0.10 to 0.15 s of each second, and waited for the rest. Two thirds of what it got already went to the closes.
So putting its own blocks and gossip off could gain a half at most. It needed more of a core, which only its neighbours can give.

## The options

| Option | Verdict |
|---|---|
| The loop lowers its priority for bulk work, and raises it for wallets | Raising needs a privilege. |
| Relays pace their bulk work by their wait for a core | Built, and removed. |
| **The loop changes threads** | Kept. |

**Pacing** is the commit "Have a relay on a full host put its bulk work off". After each 8 ms of blocks and gossip, a relay put them off for eight times as long as it had waited for a core, down to a twentieth of one.
With 26 relays on four cores, the p99 of a herd's acknowledgements went from 6.4 to 3.0 s in one pair of runs. At a higher rate, with shorter bursts and down to a fiftieth of a core, it was 4.0 without, and 4.7 and 3.9 with. Both of those had late closes, and the run without had none.
We had reckoned on a wait of under one second for each second run, and got two to four. Reading and writing sockets, wallets' calls and the jobs are over half of a relay's time, and could not be paced. They also grew while gossip waited.

## The rules

They hold for a relay that is no member and has `gossip_verifiers` above 0, which a plan sets wherever nodes share a host.

1. **The loop runs on a thread that is ten steps nicer than its process.** So do the workers that it starts, and each shift has its own. Relays that are all catching up then share the cores as before.
2. **Each submission moves it to the process's first thread for 0.1 s**, up to 10 s. The threads that read calls, verify their signatures and save them never give way.
3. **A loop that is starved comes forward for 0.1 s.** That is one which has waited 30 times as long as it ran, as when programs that do not give way have all the cores.

It is not the default, because a relay would then give way to every other program on its host.

## What it gains

36 relays ran at `nice` 10 on three cores, which leaves each about what it has among 52 on eight slower ones. The builder and the load had two more.
The benchmark was changed so that all 8,000 closes went to one operator, and the ordinary traffic to the builder, since a relay among 12,000 gets few calls.

    ferro bench --herd 8000 --nodes 37 --builders 1 --rate 3500 --burst-rate 0 --blocks 1 --block-interval 72 --set gossip_verifiers=1

| Seeds 1 to 3 alternately, in builds without LTO | The closes' p99, s | Their median | Late | The operator's share of a core, in the first |
|---|---|---|---|---|
| One thread | 10.7, 6.1, 8.7 | 5.4, 3.3, 4.1 | 501, 0, 0 | 0.10 to 0.15 |
| **Two shifts** | 2.8, 2.1, 2.6 | 1.6, 1.1, 1.6 | 0 | 0.37 |

With 20 closes in one batch and 5,000 tx/s, they were acknowledged after 0.05 s against 0.14, in one pair of runs. We did not time a rescue that such a relay only carries.

## On real hosts

Rule 3 first gave 5 s. On [hosts of 52](rehearsals-with-faults.md#do-the-cures-for-those-profiles-make-52-fit) the loops then ran in the background when calm, but in the storm nine tenths of their time was in the foreground, and the herd failed as before.
Submissions explain a twentieth. By the kernel's weights, 47 loops that are forward leave another 0.023 core, so it waits 43 times as long as it runs, and comes forward too. The host never leaves that state.
With 0.1 s after each review, at most a sixth are forward, and the others wait 12 times as long as they run. That was computed, and first ran [among 12,000](run-of-12000.md#relays). There the background had 38 to 63% of a host, and the foreground 2 to 9%. That run did not time its herd validly.

**Giving way also looked like a pause.** One relay's turn took 1.1 s, of which 19 ms were computing. After a pause a node refuses submissions until it has every block that it knows of, and five relays did so for 7 to 20 s, while rescues waited.
That those were such pauses is read from the code. The background loop now takes up to 4 s of its wait for a core out of a gap. A stopped process waits for no core, so it still notices.

## What it costs

Niceness ends at 19. So where relays start at 10, gossip's verifier and the blocks' jobs no longer give way to the loop. While the neighbours verified the herd, a loop waited 20 times as long as it ran, against 10.

A restart for a lost block must not inherit the low priority, so the first thread makes it. With that panic planted in the loop and in a job, a relay and a builder each started again at their usual priority. No test repeats that.
