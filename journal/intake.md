# One way in

**The problem.** A remote package had five entrances: a delivery, a push, a courier's offer, an orphan's
retry and an equal-work fork. Each had its own order of checks and its own guess at their cost, and
each guess that was too low was an attack. At e160449, 220 couriers with no coins held rescues for
15 to 24 s with a transaction of 1,400 signatures and no fee. One offer of 126 parts bought 126 exact
quotes in a turn of 1.7 s. A lighter twin had its 1,400 signatures verified at every retry, uncharged.
Patching each would have left the next guess standing.

**What was built.** [`relay/intake`](../crates/relay/src/intake) is the only caller of the pool for
anything remote. Gossip, the door and [forks](../crates/relay/src/forks) hand it packages and get
verdicts. [How it ranks strangers](ranking-strangers.md) has an entry of its own.

## Signatures

The pool holds its verifier in a cache that has no way to verify a costly signature. A package that
passes every other rule gets `Reason::Unverified`, which names the members that still need it. A job
verifies those, the answers go into the cache by wtxid, and the package is judged again. A lighter twin
is assumed valid until the fees show that it would be swapped in, and is only verified then.

A wallet's call keeps its place among related calls while its check runs, ahead of every remote one. A
saved record is trusted from then on, unless it was imported. That made one thing slower that had been
instant: a parent's refusal for its fee, which a child sent right behind it needs in order to be paired.
So such a child waits for the parent's verdict, and later calls wait behind it.

Options that were dropped on paper:

- *A flag in the shared transaction.* It needs no memory and is never evicted. But simulated nodes share
  their transactions, so one node's check would be free for the others, and runs would depend on threads.
- *A "signatures already checked" switch*, which is what gossip had. It covered a whole package or nothing,
  so any package with a confirmed member or a twin fell back to the main loop. That was the twin attack.
- *Cutting a long check into slices.* Each slice would hash the whole transaction again. Two lanes are
  simpler: four jobs of at most 1.5 ms on threads of their own, and one long job among the workers.

A check starts at a secret input. The attacker's best forgery was one bad signature after many good
ones, and now costs half as much. In the siege below, that took the worst wait of a new wallet from
0.61 s to 0.45 s, and that of an unknown wallet with 21 signatures from 10 s to 3.6 s.

We first left the child of a package that is being verified to the orphanage, to have one mechanism
less. With `ferro throughput --rate 8000 --ecdsa --seconds 4` on a busy machine, 1,326 of 32,058
transactions were then downloaded twice and the slowest took 0.65 s, against none and 0.15 s at
e160449. So such a child waits for the check again, within bounds, which left 85 and 0.18 s.

## Metering

The pool counts operations where it does them: for each transaction, coin, staged member, linearizer
step and diagram. The intake adds bytes received and signatures really verified. On the costliest
refusals an operation took 14 to 22 ns (`cargo bench -p ferro-pool -- costly`, on a busy machine).

Counting does not bound one verdict, so a peer's package has limits that a wallet's has not:

| Limit | What it changes |
|---|---|
| Conflicts in over 100 clusters, or over 64 pooled parents, are refused before staging | only which true reason is given |
| A quote stops after 30,000 operations, or what is left of the sender's share | the refusal comes without one |
| What conflicts leave behind gets 150,000 operations of linearizing | a replacement could be refused that needs more to show that it is better |
| With over 2,000 pooled transactions touched, lighter witnesses are not tried | the package is judged with the pool's witnesses |

We guessed that linearizing was the cost of the worst refusal. Limiting it changed nothing (5.2 ms
without and 5.5 with): the time was in copying 6,400 transactions and finding their parents by linear
search. An index for that gave 3.7 ms. The limit stays, because it is a bound and the rest is not.
With 63 lighter witnesses everything was staged twice, for 8 ms, which is why the last limit exists.
A wallet's exact quote for the same package takes 27 ms. The last two limits gave wrong verdicts, and [have since gone](bugs/builders-refuse-what-a-wallets-node-takes.md).

## Who pays

Useful work is paid for by fees. The rest is debt, which lowers a link's rank. Gossip peers are never
paused for it: an honest forwarder can be fed any amount of junk that is valid there and refused here.
Couriers speak for themselves, and are paused. A budget for each link is a budget for each identity,
so all debtors of a class share one rate of forgiveness, a fifth of a core, and a closed link goes on
counting until it has paid. A new link may waste 0.2 ms whatever the crowd, which is under a handshake.

## Waking

Orphans and the door's watches take what they wait for from the pool's refusal, but do not use
`pool::blockers::WaitList`. That names all waiters of a transaction at once, which suits a wallet's own
records. A stranger can have 200,000 watches wait for one transaction and then replace it. So
[`waiters.rs`](../crates/relay/src/waiters.rs) only marks the transaction, and its owners take a slice
of the waiters in each turn.

## What it cost, and what it gave

Real processes at 62a5d16's intake, on a machine with a load of about 55 on 32 cores.

- The three attacks above now leave every rescue under 0.2 s, with the courier and without. The longest turn
  took 7 ms of CPU under the two with signatures. **Under the quotes it took 10.4 ms, just over the aim.**
- In the calm (`lab/tools/compare-nodes OLD NEW --seconds 30 --net "--nodes 10 --builders 2 --block-interval 20
  --block-vbytes 20000000"`, two runs) a relay's **main loop went from 17.1 and 17.0 µs a transaction to
  18.5 and 19.3**, and its whole process from 31.1 and 28.1 to 29.9 and 33.1. That is all changes since
  e160449 together. In an earlier profile the intake's queue and meter were about 4% of the main loop.
- It is not smaller: the intake and forks have about 2,400 lines, and what they replaced had about 1,500.
