# No clock decides a merge

**A restore notes which of the other store's calls it has seen. Two calls are in order only if one store had seen both. Otherwise [a table](../crates/saved/src/merge/mod.rs) decides, and the backup's calls get the stamps that make the imports come out so.**

## The problem

d8508d99 [guessed when each call was made](one-stamp.md#when-a-call-was-made), and repeated one side's calls above the other's. About ten fixed bugs concerned clocks in merges, and five more were open. [A slow clock](bugs/slow-clock-reverses-a-stand-ins-merge.md) and [a steadily fast one](bugs/steady-fast-clock-outranks-a-stand-in.md) each dropped a justice, and the way to settle a refusal failed [after a restart](bugs/restart-forgets-that-calls-settle-a-merge.md) and [at a lone node](bugs/lone-node-cannot-settle-an-abandonment.md). No store can tell that its clock is always wrong, so no better guess would do.

## The options

The figures are from an exhaustive model of one justice, with 294 histories. The rest was weighed by reading.

| Option | Verdict |
|---|---|
| Whatever is wanted against ended is a dispute. Import nothing, and let `--settled` skip those lines. | It lost an offline wallet's justice in 63 histories under right clocks, and one dispute blocked every account. A second merge counted skipped lines as seen, so clocks decided again in 126. |
| Wanted wins for armings other than closes, the rest is imported, and each winner gets a fresh stamp | No loss in the model. But to restamp the node's call is to import it, which would [hold its close](held-closes.md). And a disarming cannot be skipped, since it also ends other records of its channel. |
| The same, moving only the backup's calls | Chosen. A winner goes above the node's stamps, with the backup's later calls. A loser goes just below what beats it, and so still ends what it had seen. |
| Always lift every unseen call | The simplest, but a merge that is cut short and repeated would lift them twice, and equal stamps no longer show a shared call. |
| Note the merge only once its disputes are settled | A justice that its wallet disarmed between the two runs came back. So the first run notes it, and `--settled` changes only the exit status. |

## What a store has seen

For each other store it notes two stamps: it has *had* that store's calls up to one, and that store knew its own up to the other. The second tells a stand-in's copies from its own calls, after the group has deleted the originals. Both are kept among the [runs](runs-of-a-store.md), under tagged names. So they only rise, a loss voids them, backups carry them, and a group logs them, with no new format.

A third store's calls keep their stamps, which may be low. So a store counts as having seen another only up to where it has also seen all that one's sources. A new group with the keys of the backup's group is known to be the later.

## What no stamp can bring about

Stamps say which call ends which. But armed records end no other, and a firing is no call. So [a disputed close fired](bugs/disputed-close-without-a-slot-still-fires.md), and [a fired justice was dropped](bugs/merge-drops-a-justice-that-has-fired.md). The merge now [amends](../crates/saved/src/merge/amendments.rs) those records. It gives the node its own in amended form first, so one that is cut short has already held them.

| For a close that may be revoked | Verdict |
|---|---|
| Hold all of the node's, as `--doubt` does | No. The backup of other wallets would stop every channel. |
| End it if the backup's slot is higher | No. An ended state leaves no txid, so the backup cannot say which state the node's is. |
| Hold only what has a slot or `funding` | No. Two timed spends of a coin are refused because they may be states, whatever they name. |
| Hold it if the other store has an unseen call that ends it or spends its funding | Chosen. Without a known funding, any coin counts. A shared fee coin holds no close that names its own. |

| For a firing | Verdict |
|---|---|
| Put the tombstone above it | No. A disarming may have to go below a later arming, which can be below the firing. |
| Let no imported tombstone end a firing | No. A store's own backup knows the order, and must end what an old disk has fired. |
| Date the firing at its arming | Chosen. Then no stamp falls between the two. |

[A model of one channel](../crates/saved/src/tests/arming/merges/channels.rs) draws states with and without slots and `funding`, and justices that fire. It found three faults in the first cure:

- A justice that is armed after its cheat awaits nothing, and so passed for a close.
- The backup's own tombstone was put below a later arming, and then ended the backup's own firing.
- A rival close was put below the node's, and so below the tombstone of its own earlier copies. It is no longer moved.

A thousand more seeds found two more. The backup's tombstone of a close's earlier copies ended the node's free copy, under one order of the clocks. And the backup's disarming took the place of the node's, so a merge that was cut short and repeated kept a disputed close. Of 2,000 more, one showed the same for an abandonment. Another lost a justice among three stores: one merge had put a payment on its stamp, and the next lowered both. Armed rows are now moved by their names. A third thousand lost one more: two stores had armed one justice, the merged row kept the backup's stamp, and a disarming that had seen only that call ended both. An armed twin is now lifted as a submitted one is.

A test of real nodes then found two closes that name no `funding` and were not held: beside a disarming of the coin that one spends, and one that was armed before its funding existed, which looked like a justice. Any call that names a coin as a funding now makes closes of its unnamed spenders.

## The check, and wrong guesses

[One test](../crates/saved/src/tests/arming/merges.rs) plays each history under four sets of clocks, up to an hour wrong either way, and compares the disputes and all that is wanted. A causal model says what must be armed, and a second merge must change nothing. Another test merges three stores at random, and allows no wish to be lost without a dispute. Both pass 2,500 seeds.

- A copy with a lower stamp seemed harmless. It made the node's ladder a repeat, which brought back a bump that the ladder had ended. Such a copy is now left out if it has lost or ended, and otherwise is lifted. To leave that out too let a third store end a payment of which it had seen only one call.
- A bump that had lost to a repeated ladder was put below the repeat. It then survived or not by the clock, since a repeat ends only what came before its first call.
- The backup's disarming took the place of the node's, and a second merge then let the stamps revive a close that had lost. What a node has imported once, and lacks, now always loses.
- A disputed bump was imported below its ladder, and so as superseded. Its wallet's repeat then ended nothing, as a black-box case showed. It is now left out.
- The room of ten minutes after an import that is ahead of the clock was to go. It stays, because two stores that count on from one stamp would give two calls the same. Two stores that had left the same room did just that, and an abandonment ended the other's payment, so the room now varies.

## What is left

- An import does not remember its source. If a stand-in had calls of its own before its restore, or is merged again without a new restore, its copies can pass for its own. That can keep a disarmed justice or list a needless dispute, and then a clock may decide which. It loses nothing.
- A justice that the node fires while the merge runs counts as later than the backup's disarming.
- A merge that is cut short can leave a lifted disarming, which its repeat takes for the node's own. It then disputes the backup's later close, and leaves that out. `MERGE_SEED=7319` shows it, as about one history of 3,000.
- Among three stores, `MERGE_SEED=7672` loses a watch. It is not traced, but watches are still moved by their stamps, which two calls can share.
- A node without a call of its own [can drop a fired justice](bugs/idle-stand-in-drops-a-fired-justice.md).
- A store's own backup, and `importpackage` by itself, go by stamps.
- Labels are not compared. The tombstone of a close's copies goes by its stamp, so a clock can decide whether a disputed close ends or is held.
