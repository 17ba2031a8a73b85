# Pool sync that a relay can afford

## The problem

In [the storm of 312 nodes](rehearsals-with-faults.md#why-fed-relays-hear-offers-and-sketch), sketching and listing took a tenth to a fifth of a host: 0.03 of a core for each relay, which may have 0.10 in all. The aim was 0.003.
No metric said why passes began. `ferro_sync_passes_total` now counts them by cause, and `ferro_sync_work_total` what they named, were offered and found.

**We had blamed the number of passes. Reading the code showed a second cause, which we think was the larger.** A pass sent a sketch of 32,768 chunks, and a peer at another height answered only that it could not compare. The same sketch was then made again, two to seven times a second, for as long as the heights differed.
On a crowded host they differ for most of a minute. With one such link, real relays spent about 0.0005 of a core on it. Twenty, at the quicker pace, reach the old budget of two million chunks a second. The profile of the host of 28 fits that: it shows naming, and no listing. Nothing of that run proves it.

## What was decided

| Change | What it gains by itself |
|---|---|
| A peer that was last at another height gets an empty request, a *probe*, until it has ours. No message is new. | Twenty such peers cost no sketch. A pass that meets another height takes one round trip more. |
| A relay that has an upstream, or is short of time, [spares itself](../crates/relay/src/gossip/effort.rs). Asking and answering have small rates, apart for chosen peers and strangers. | 150,000 chunks a second at most, where asking alone could take two million and answering was bounded only for each peer. |
| Offers count against those rates, and each package that is fetched earns sixteen back. | A list of what the peer has anyway soon stops. A refill is not slowed. |
| It asks one peer at a tick, and none while its batches or a block wait for the pool. | A pool that trails no longer has the difference listed by every link. Not measured alone. |
| Two passes' worth is kept for the upstream, a new link, and any link that has waited 8 s. | With fourteen peers whose passes never end, a new honest link is read within a second. |
| A list names each chunk once, and reads digests and entries in batches. | Not measured alone. |

Builders never spare themselves, and no relay makes one wait. Nor does a relay that is besieged, or has had no upstream for 10 s, unless it is short of time: pool sync may then be its only way to a package.

## What it gave

Nine real relays of each build ran side by side on two cores, with about 220,000 transactions pooled and 2,400 to 2,700 a second arriving. Both builds were without LTO. One relay was killed and restarted. Every 4 s another dropped all its links, which gave each relay 23 new ones in a minute, where the storm gives it one or two.
This is one run, by `perf`'s share of the functions that sketch and list.

| | Before | After |
|---|--:|--:|
| A relay's core for pool sync | 0.0082 | 0.0042 |
| The restarted relay's pool after 24 s | 168,000 | 174,000 |

**So under that churn the aim of 0.003 is missed.** That minute includes what the rates had saved up, and the refill, which earns its way. With only the restart, on one core that 22 relays overfilled, both builds took under 0.001.
We could not make one machine show the storm's 0.03, which needs many links at other heights.

In the next rehearsal, with 52 relays to a host and the first, doubled rates, pool sync had left the hosts' profiles. Three relays that we looked at named 2,000 to 40,000 chunks a second in the storm, which is under 0.001 of a core at 20 ns. Fallen floors began most of their passes.
A restarted relay that took itself for besieged named 140,000 a second. Builders named 0.2 to 2 million, and a restarted one was listed fifty offers for each that it lacked.

## Wrong guesses

- **We took a chunk's name to cost 6 ns**, from the storm's profile. That was one page again and again, in the cache. A pass through a cold pool costs about 20 ns a chunk at each end, so the first rates were halved.
- **At first every stranger was probed before its first sketch.** That failed `invitations_end_when_there_is_a_choice_of_links`. A new link counts as one that delivers only once it has been first with something, and in that test its first page happened to be. Strangers are now probed only while sketches are scarce. That weakness was [cured later](bugs/slower-link-never-ends-the-pushes.md).

## Not built

| Option | Why not |
|---|---|
| Sync only with the upstream | A new link is the only sign that a cut has healed, and the upstream may be the censor. |
| One sketch for all links | It saves only the asking, which is a third of the cost. And a salt that hostile peers know lets them hide a chunk from an honest link. |
| A sketch that is kept up to date | The answering side would need it under each asker's salt. It would also cost a cache miss for every change of every pool, to speed a pass that a fed relay seldom makes. |
| A stream for an empty pool | A refill is bound by admission, at about 20 µs a transaction. Its offers and requests are a twentieth of that. |

## Open

- A hostile peer can still buy listing by fetching what is listed, within its allowance of bytes. Questions about cheaper coins are bounded only by that allowance too.
- A host whose relays all restart refills as fast as its cores allow, and is full for that long.
- Among a hundred hostile strangers, an honest stranger's pool is read a hundred times more slowly than before. Its audits, offers and carriers do not wait for that.
