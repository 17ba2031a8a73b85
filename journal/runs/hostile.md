# Runs of the hostile benchmark

[The benchmark](../../lab/README.md) has the method. Later runs are in [being behind](../being-behind.md) and [catching up](../catching-up.md).

## At f63d73a

Real processes on 32 otherwise idle cores, three runs of each commit, timed alternately. The baseline, 81c61a1, is the node
of e160449 under this benchmark. The host was busy during the third run of f63d73a. Raw output (`070efa2:results/hostile`).

| | Goal | 81c61a1 | f63d73a, run by run |
|---|---|---|---|
| Worst p99, by courier | 0.5 s | never | 1.54, 0.67, 2.46 s |
| By gossip alone | 2 s | never | 2.16, 1.94 s, **never** |
| By `sendrawtransaction` | 2 s | never | 2.43, 3.40, 6.66 s |
| With one honest peer, by either | 4 s | never | 1.85, 3.33, 3.90 s |
| Before the first full block: courier; gossip; `sendrawtransaction` | | never | 0.28, 0.28, 0.50; 0.64, 0.72, 2.04; 1.38, 1.46, 3.92 s |
| Under a flush, by gossip alone | | 3 blocks or more | 1 block |
| Rescues late, of 2,291; past their deadline | 0; 0 | 2,041 to 2,107; 610 to 694 | 0, 0, 1; 0, 0, 1 |
| Timed ordinary transactions late | 0 | 96 to 99% | 19, 1, 73 of about 760 |
| Ordinary traffic delivered | | 37 to 49% | 96% |
| A victim's longest turn, in CPU time | 10 ms | not counted; a call waited for 4.5 to 5.2 s of CPU | 18, 19, 12 ms |
| The flooded builder's growth | 512 MiB | 175 to 297 MiB¹ | 385 to 403 MiB |
| A relay's CPU for each transaction, attacks included | | 78 to 85 µs | 85 to 93 µs |

¹ It was too stalled to let in more than 652 couriers. Under that flood alone it grows by 3,063 MiB.

**Every run so far has failed a gate.** At f63d73a most of the tail comes with blocks. The rescue that never arrived was a ladder at a
node without a courier. Two single trials on somewhat busy hosts, one just before and one after (`070efa2:results/hostile/58acfa1-trial.txt`), were like the third
run, and lost 2 and 4 such ladders.
