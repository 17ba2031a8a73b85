# Suspicions

The model reviews of 33d1d67 ended each report with what they suspected and had not shown. Later reviews added more. This page has the verdict on each.

## Those that were bugs

| Suspicion | Its page |
|---|---|
| Damage that a call meets removes the chain's log in silence. | [damaged-chain-acknowledges](bugs/damaged-chain-acknowledges.md) |
| A start syncs only the newest segment. | [copied-segments-are-not-synced](bugs/copied-segments-are-not-synced.md) |
| A copy of `saved` that was taken under load is refused. | [one-damaged-record-costs-all](bugs/one-damaged-record-costs-all.md) |
| Every user can read the segments, or a backup's draft. | [rungs-readable-by-all](bugs/rungs-readable-by-all.md) |
| Nodes pair a child differently, so an abandonment ends only one copy. | [unpaired-child-outlives-its-abandoned-parent](bugs/unpaired-child-outlives-its-abandoned-parent.md) |
| A backup does not notice what is missing. | [backup-misses-changing-records](bugs/backup-misses-changing-records.md) |
| A hung source holds up a refill. | [hung-source-holds-up-a-refill](bugs/hung-source-holds-up-a-refill.md) |
| A gateway's `/health` shows a password. | [gateway-health-shows-a-password](bugs/gateway-health-shows-a-password.md) |
| It stays 200 while nothing can be saved, and `--check` passes a bad URL. | [gateway-is-healthy-but-cannot-save](bugs/gateway-is-healthy-but-cannot-save.md) |
| The alert does not count -20. | [health-and-alerts-stay-silent](bugs/health-and-alerts-stay-silent.md) |
| A client that stops half way keeps its place and its reply. | [slow-clients-hold-the-room-for-replies](bugs/slow-clients-hold-the-room-for-replies.md) |
| A relay whose clock is ahead drops no junk. | [fast-clock-keeps-junk](bugs/fast-clock-keeps-junk.md) |
| Ordinary payments form the large group, and a surplus holds the next tip. | [reorganization-never-ends](bugs/reorganization-never-ends.md) |
| The limit on work for swaps parts two verdicts. | [forged-witness-enters-after-a-drain](bugs/forged-witness-enters-after-a-drain.md) |
| A call gets no reply while its deletion fails. | [doubtful-write-is-misreported](bugs/doubtful-write-is-misreported.md) |
| Deferred records lose their wake-ups. | [imports-keep-a-ladder-from-its-deadline](bugs/imports-keep-a-ladder-from-its-deadline.md) |
| A reorganization grows a record without bound. | [records-grow-in-a-reorganization](bugs/records-grow-in-a-reorganization.md) |
| An imported payment weakens a package. | [import-weakens-a-package](bugs/import-weakens-a-package.md) |
| A repeat gives a lone builder a new mark. | [repeat-resets-a-lone-builders-limit](bugs/repeat-resets-a-lone-builders-limit.md) |
| A SIGTERM is lost as a relay starts over. | [self-restart-goes-wrong](bugs/self-restart-goes-wrong.md) |
| Lost headers speed up the chain. | [builders-turns-go-wrong](bugs/builders-turns-go-wrong.md) |
| Strangers keep a builder from a fellow's block, or trickle junk for hours. | [stranger-holds-a-node-back](bugs/stranger-holds-a-node-back.md) |
| A forged builder's number decides the dropping of junk. | [stranger-rewrites-a-blocks-signer](bugs/stranger-rewrites-a-blocks-signer.md) |
| A suspended machine misses its pause. | [woken-node-answers-from-its-old-tip](bugs/woken-node-answers-from-its-old-tip.md) |
| With `outbound = 0`, a relay dials a builder in vain. | [never-turns-to-a-good-source](bugs/never-turns-to-a-good-source.md) |
| A cut of over 65 minutes leaves an island. | [island-stays-apart](bugs/island-stays-apart.md) |
| A forged twin closes the links between builders. | [unverified-bytes-get-a-node-banned](bugs/unverified-bytes-get-a-node-banned.md) |
| A notice is lost on a half-open link. | [lost-notice-waits-for-a-dead-link](bugs/lost-notice-waits-for-a-dead-link.md) |
| One of two builders blinds the monitor, or a summary overflows. | [payment-is-watched-once](bugs/payment-is-watched-once.md) |
| One address fills a message of contacts. | [one-host-takes-every-outbound-slot](bugs/one-host-takes-every-outbound-slot.md) |
| What express offers hides its ancestors. | [parent-hides-behind-its-express-child](bugs/parent-hides-behind-its-express-child.md) |
| A chosen peer has the node's blocks listed 24 times. | [old-tips-have-blocks-listed-again](bugs/old-tips-have-blocks-listed-again.md) |

## The rest

These verdicts are from reading, and have no test of their own.

| Suspicion | Verdict |
|---|---|
| Damage that `Chain::open` finds itself keeps the node from ever starting. | No longer. It gives the chain up like any other damage. |
| A disk that loses synced writes gives back a refused entry for an acknowledged one. | Possible. It is [a disk that does not honour a sync](bugs/zeroed-sectors-go-unseen.md), and holds the very bytes of a power cut before the refusal. No checksum can tell the two apart. |
| A drain reorders chunks of equal feerate, and makes a quote inexact. | No longer. The quote and the call are judged on the same forecast of the drain, and that verdict is committed. |
| A builder that always answers *lacking* is sent the parcel without end. | It is, but each time is charged to that builder's budget for waste. |
| An offer of several parts misses the notice of a conflict that left in between. | It does. [The next round](bugs/refusal-is-believed-for-ever.md) asks again, whatever the answer was. |
| The intake tries no part of a package that is under the floor, though it may have several chunks. | True, and meant. Its sender offers the better chunks by themselves. |

**Pleas.** A model review found no forgery and no unbounded state. A relay checks the signature before it keeps or forwards one, keeps one trail for each builder, and takes each only once.
The relays on its way learn which builder is stuck, and where.

**Endings.** Names and seals cannot be made without a writer, which no peer sees, and a builder keeps only 16 names for each link. A seal shows the builder a submission's tick.
The review found one bug, [in large circles](bugs/large-circle-misses-an-ending.md).

## The hostile benchmark's test on starved cores

`hosts_play_the_hostile_benchmark_between_them` runs 11 nodes, a gateway, four loads and 20 attacks. We ran its commands twice on one core, and read five failed runs that had shared eight cores with a compiler.

| What failed | Why | What was done |
|---|---|---|
| A tip seemed to go down, in both runs on one core. | The merge leaves out blocks that came too late, and put such a block's newest counted ancestor in its place. A node that went from height 2 to 7 of another branch was written down as going to 1. | It leaves that sighting out. A late tip that is really no higher is still judged. |
| Most rescues of some class took over 15 s. | The nodes got 0.42 of the core: 0.08 for each builder, and about 0.01 for each relay. That is [starved-relay-makes-payments-late](bugs/starved-relay-makes-payments-late.md). The test does assert a speed. | CI runs it with no other test beside it. Its limits are unchanged. |
| `empty-records` had not run. | That attacker had not finished one write in 38 s. Most of its links first have to take 32 MB. | The same. |

Its demand for a floor above 50 sat/vB is the very condition that the benchmark waits for, for up to 25 s. The floor was 61 in all seven runs.

So the test still needs CPU. Alone on two cores of a busy machine, its commands passed three times in four. Once no `one-peer` row had a median within 15 s. [That has been traced](runs/black-box.md#the-hostile-benchmarks-test-on-busy-cores).
