# A herd on a shared host

## The problem

A herd of 15,000 closes failed [every rehearsal](rehearsals.md) of the large run. Gossip has each relay verify its 30,000 signatures, which takes 1.3 s of a core.
On a host of eight cores with 52 relays that is over eight seconds of the whole machine, just while one of those relays is the operator and still sending.
Its main thread waited for a core up to four times as long as it ran.

A throwaway build of f7429a71 stamped each of 8,000 closes. The operator had three cores. These are mean milliseconds, from one run each.

| Stage | Lone | In a herd | With seven relays on those cores |
|---|--:|--:|--:|
| JSON, hex and hashing | 0.06 | 2 | 16 |
| In the calls' queue | 0.15 | 13 | 100 |
| Coins, then a place in a job | 0.26 | 19 | 160 |
| Two signatures | 0.19 | 0.15 | 0.8 |
| Back to the first judgement | 0.10 | 14 | 109 |
| Both judgements | 0.22 | 0.13 | 0.4 |
| Between them: write, sync and back | 0.83 | 16 | 124 |
| Reply | 0.16 | 6 | 46 |
| **The last acknowledgement, s** | | **0.75** | **5.9** |

## The decision

Gossip's signatures have [a line](../crates/relay/src/intake/verifier.rs) and threads of their own. With `gossip_verifiers = 1` that is one thread, ten steps nicer than its node.
A plan sets it for every relay that shares a host. What a relay carries, and what its wallets send, is verified as before.
That is the difference from `verifier_niceness`, which [failed under attack](herds.md#crowded-hosts). The setting is off by default, since it holds gossip to one core.

    ferro bench --herd 15000 --nodes 26 --builders 2 --rate 100 --blocks 1 --block-interval 12 --set job_niceness=0 --set gossip_verifiers=1

| Seeds 5, 6 and 7 alternately, on five cores | Late closes | The closes' p99, s | Their acknowledgements' |
|---|---|---|---|
| Off | 4,543; 7,745; 9,459 | never, in all | 12.0; 6.1; never |
| One thread, at the node's priority | 109; 6,399; 6,877 | 14.2; never; never | 4.5; never; never |
| **One thread that gives way** | **0; 2,161; 0** | 8.8; 12.4; 9.8 | 3.4; 11.9; 3.4 |

These are builds without LTO, and compilers had much of the same cores, so only the order means anything. The builders shared the cores and the setting too, which they do not in a large run.

**The first version had a leak.** A carried payment waited for gossip's check of its copy, and so for the thread that gives way. It is now verified by itself, as a rescue already was.

## A doubt

**On a host with no idle time, the setting may make rescues by `sendrawtransaction` late**, as its predecessor did. We ran the hostile benchmark as four hosts on five cores, with 12 nodes, `--scale 2` and a herd of 400.
The attackers and the builders shared those cores at a higher priority than the relays, and no core was idle.

| | Runs | Failed | Late by `sendrawtransaction` | A large block's slowest, s, where we read it |
|---|--:|--:|---|---|
| `gossip_verifiers = 1` | 5 | **3** | At least 7; 57 or more; 1 | 4.8; 17.9; 13.6, in the failed runs |
| 0, or the code before it | 4 | 0 | | 3.5; 2.6 |

The runs did not alternate, and other load varied: 12% of the time was stolen in the first failure, and tasks waited for the disk 30% of the time in the second. So this proves nothing, and the cause is not traced.
Our guess is that a starved thread lets a relay's pool trail, so that it must fetch and verify much of each block. A plan takes `--set gossip_verifiers=0`. The next large run should try both.

## Earlier trials

On six cores, with `--nodes 18 --builders 2 --rate 500`:

| Alternately | The closes' p99, s | Failed |
|---|---|--:|
| f7429a71 | 6.6, 13.3, 13.8, 9.8, 11.7, 9.3, 8.5 | 3 of 7 |
| Hold a herd's gossip for 5 s | 3.5, 5.3, 2.7, 2.0, 2.8, 4.6, 2.1 | 0 of 7 |
| One thread | 6.8, 5.0, 5.5 | 0 of 3 |
| Both | 2.9, 4.4, 3.1 | 0 of 3 |

| One operator and seven relays on three cores, at 3,000 tx/s | Last acknowledgement, s | A neighbour's slowest, ms |
|---|---|---|
| f7429a71 | 7.9, 6.3, 4.4 | 160, 138, 176 |
| The hold | 2.2, 1.7, 4.4 | 137, 113, 148 |
| One thread | 2.7, 2.9, 4.6 | 56, 55, 63 |
| All of gossip's threads at nice 10 | 4.5, 4.4, 5.1 | 45, 28, 24 |

**The hold was the quickest, and we dropped it.** A herd now [goes to four builders](retries.md), and gossip takes it to the others. A hold would silence that, so the operator would upload forty copies again.
Any stranger's batch could trigger it, and so hide a cheat from watchers. And it only postponed the neighbours' load.

## Wrong guesses

- **The calls in flight.** With 1, 2, 8 and 32 connections a herd took 1.47, 1.19, 0.91 and 0.98 s.
- **The syncs.** With 2, 10 and 30 ms added to each, it took 1.47, 1.57 and 1.52 s.
- **Verifying beforehand**, or arming the closes with a lock time, gained nothing on cores of their own.
- **Ending the hold after a quiet second** gained little: 11.5, 7.0, 6.4 and 4.5 s. Pacing its release and larger jobs gained nothing.
- **Faster signatures.** `secp256k1` 0.29 and 0.33 took 41.5 and 40.6 µs, and `-march=native` changed nothing. Eight key recoveries at once with AVX-512 took 62 µs each.
- **Sending before verifying** would let any client get its node cut off. Sending before the sync would gain a herd nothing, since the stages overlap.
