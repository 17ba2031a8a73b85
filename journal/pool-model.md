# Testing the pool against a model

## The problem

The pool's rules interact: a quote depends on conflicts, which depend on the order of a cluster, which
depends on what a drain of the headroom would take. Worked examples cover only the cases that were
foreseen. So a second implementation was written apart from the pool, as naively as possible
(`crates/pool/tests/it/model/`). Its validity, chunks and admission rules were written from the
specification and the pool's public interface, before reading the pool's insides. The checks of
reorganization and restoration were written after.

## What it does

A history is 250 steps under tiny random limits: clusters of 3 to 8, a cap of 2,500 to 6,000 vbytes.
After every step the contents, chunks, floor and a template must equal the model's, and the whole pool
must be a valid block on the tip. Each verdict, its reason and its conflicts must be the model's. The
dry run must equal the real one, a refusal must change nothing, and a replacement must raise the real
total by its bytes. Each quote is paid less one sat, and then in full, before both judges. The test
also fails if any of 23 reasons or 29 rare paths is never reached.

    cargo test -p ferro-pool --test it model::                                  # 400 histories
    FERRO_EFFORT=25 cargo test -p ferro-pool --test it model:: -- --nocapture   # 10,000

The long run passed at 1727a49: 2,500,000 steps, 903,640 quotes, 6,602 drains of the headroom, 7,830
overfull clusters after reorganizations and 6,728 witness swaps, in five minutes on four shared cores.

**Ties were the design problem.** The specification does not order equal chunks, or the inside of a
chunk, and yet those decide which member a full cluster loses. Avoiding ties would hide the cases
most likely to be wrong, and copying the pool's tie-break would test nothing. So the model checks that
the pool's order is an optimal one, and then adopts it.

**Random traffic missed the headroom.** It ran out 6 times in the first 400 histories, because any
ordinary admission drains it. A quarter of histories now send runs of swelling replacements: 489 times.

## What it found

| Bug in the pool | Effect | Fix |
|---|---|---|
| A displaced child waited for the fees at its parent's input to fall, even once the parent itself held that input. | An attacker could bring the parent back with a richer child of its own, and the victim stayed out until the parent confirmed. | ba7d5b9 |
| The same, when the returning parent filled the cluster further. | The child waited for the next block. | 1727a49 |
| A drain could cut a cluster in two, and the far part was then not counted as evictable. | A good package was refused as evicted at once, and quoted too much. It took 2,407 histories. | 8fbf0ca |

Most early failures were the model's. It wanted quotes for packages larger than the whole pool, and
wanted restorations that depend on the order in which others are tried.

## Where the model follows the pool's reading

The specification is silent or loose here, so agreement proves less.

- Of several lighter witnesses, those of fewest bytes are swapped first. The model began by trying
  every subset, and found a package for which another choice was cheaper. That is a knapsack problem.
- If any way of admitting a package would overrun the headroom, every way meets the drained pool.
- The victim of a plain bump (one for one, no new input) is not kept for restoration; the bump is.
- A displaced package that is under the floor when its conflicts go may wait for the next block.

And two checks are weaker than equality. After a reorganization, "worst first" is checked by its
consequences: something removed would not have fitted, and no cheaper childless transaction stayed.
When one call restores several packages (16% of restoring calls), only the result is audited.

## Later: dropping what blocks pass over

The model knew nothing of the end of rule 6. It now has it (`model/passed_over.rs`), with 400 histories of its own, so that the
older ones are unchanged. Each drop must be allowed at its moment, drops must go from cheap to dear, and none may be missed. A chunk that
a drop has made, or that ties with it in its cluster, may wait for the next block. The verdicts include the price of a dropped coin's return.
This part was written with the pool's code in view, so agreement proves less than it does elsewhere.

With the old traffic a barred coin was spent once in 400 histories, and all passed. Now most of a relay's blocks ignore its pool,
and what was dropped is offered again. That gives about 4,000 drops and 5,000 such spends. `tools/break-rules/run Junk` breaks the rule in 11
ways, and each is caught (`070efa2:results/pool/broken-junk-rules.md`).

| Bug in the pool | Effect | Fix |
|---|---|---|
| The going price was tried only in a list of cases where it could differ, and barred coins were not in the list. | A wallet was quoted more than it had to pay. | The list is gone: any refusal for fee is judged both ways. |
| A full cluster loses one member at a time, and the last to go can leave room for the first. Nothing then woke that one. | It stayed out until the next block. History 3,230 of the older kind found it. | 49aa3b9 |
| The same, if it had two parents in that cluster, which was then counted twice. | The same. History 2,942 found it, once the model was stricter. | Each cluster counts once. |

The model had let a package wait for a block if nothing kept it out at the moment it was displaced. It no longer does, and the old code then fails
within the usual 400 histories. The run at `FERRO_EFFORT=10` (`070efa2:results/pool/model.txt`) is of the mended code.

## Breaking each rule

    tools/break-rules/run

This makes one small change at a time in a scratch copy, and runs only the model and the boundary
tests at full size. All 89 were caught at 1727a49, and again at 186967a by the same histories. "History" is the first seed that failed; a late one
marks a rule that the traffic reaches thinly. The duplicates break was caught only because its reason
was then never reached, since twins also conflict.

Two clauses have no row. "Never relayed" in rule 7 is gossip's. "Strictly" in rule 5 cannot be broken
alone, because a replacement that pays for its bytes always ends its diagram higher.

| Rule, and how it was broken | Caught by |
|---|---|
| Package: 65 transactions | model, history 4 |
| Package: any size | model, history 0 |
| Package: need not be connected | model, history 0 |
| Package: must come sorted | model, history 0 |
| Package: duplicates get another reason | `model::the_pool_agrees_with_the_model` |
| Package: members may conflict | model, history 0 |
| Package: confirmed members are not skipped | model, history 0 |
| Package: a refusal drains the headroom | model, history 3 |
| Cluster: one transaction too many | model, history 0 |
| Cluster: any size | model, history 0 |
| Cluster: the default is 100,000 vbytes | `full_size::a_transaction_takes_100_000_vbytes_and_a_cluster_101_000` |
| Cluster: chunks are not optimal | model, history 0 |
| Cluster: chunks of equal feerate are not split | model, history 1 |
| 1: signatures are not checked | model, history 2 |
| 1: a lock time passes one block early | model, history 0 |
| 1: a relative height passes one block early | model, history 0 |
| 1: a relative time counts from the wrong block | model, history 6 |
| 1: a coinbase matures one block early | model, history 0 |
| 1: one vbyte too large | model, history 2 |
| 1: 293 sat is not dust | model, history 0 |
| 1: an empty OP_RETURN is dust | model, history 0 |
| 1: no empty anchor | model, history 0 |
| 1: two empty anchors | model, history 2 |
| 2: a parent may pay for a child | model, history 0 |
| 2: old chunks must meet the floor too | model, history 0 |
| 2: exactly the minimum is too little | model, history 0 |
| 2: the floor is ignored | model, history 0 |
| 2: exactly the floor is too little | model, history 0 |
| 2: a cheaper eviction lowers the floor | model, history 7 |
| 2: the floor lacks the increment | model, history 0 |
| 2: the floor halves once for many blocks | model, history 0 |
| 2: the floor halves below the minimum | model, history 0 |
| 2: what would be evicted at once is let in | model, history 0 |
| 3: versions may mix | model, history 0 |
| 3: another version may spend version 3 | model, history 0 |
| 3: a grandparent is allowed | model, history 1 |
| 3: two parents are allowed | model, history 1 |
| 3: a parent of any size | model, history 1 |
| 3: a child of any size | model, history 1 |
| 3: two new children are allowed | model, history 30 |
| 4: only one rival counts | model, history 0 |
| 4: a rival's descendants stay | model, history 0 |
| 4: a sibling stays | model, history 1 |
| 4: a full cluster is a wall | model, history 0 |
| 4: room is not made at the worst end | model, history 13 |
| 4: too many ancestors get the wrong reason | model, history 0 |
| 5: conflicts' fees need not be paid | model, history 0 |
| 5: vbytes are charged, not bytes | model, history 0 |
| 5: one sat short is enough | model, history 0 |
| 5: an incomparable diagram will do | model, history 0 |
| 5: the diagram is not extended flat | model, history 0 |
| 5: conflicts in 101 clusters | model, history 0 |
| 5: it may spend a conflict | model, history 0 |
| 6: the best chunk is evicted | model, history 0 |
| 6: eviction takes whole clusters | model, history 0 |
| 6: a replacement evicts in the same step | model, history 0 |
| 6: an ordinary admission does not drain | model, history 0 |
| 6: a block does not drain | model, history 1 |
| 6: the headroom never runs out | model, history 3 |
| 6: the headroom may be under one cluster | model, history 0 |
| 7: a template stops at the first misfit | model, history 0 |
| 7: a template takes children of what it skipped | model, history 0 |
| 7: a template takes chunks under the minimum | model, history 0 |
| 8: nothing returns | model, history 0 |
| 8: a block's conflicts stay | model, history 0 |
| 8: children of what does not return stay | model, history 8 |
| 8: descendants stay | model, history 1 |
| 8: lock times are not checked again | model, history 0 |
| 8: relative locks are not checked again | model, history 15 |
| 8: maturity is not checked again | model, history 0 |
| 8: overfull clusters stay | model, history 13 |
| 8: an overfull cluster loses its best first | model, history 3 |
| 8: what returns must meet rule 2 | model, history 0 |
| 8: what returns must meet rule 3 | model, history 1 |
| 9: no swaps | model, history 0 |
| 9: an equal witness swaps too | model, history 0 |
| 9: an invalid witness swaps in | model, history 57 |
| 9: the swapped bytes are free | model, history 0 |
| 9: no second try with the twin | model, history 0 |
| 9: the quote is always for the twin | model, history 5 |
| 10: nothing is restored | model, history 0 |
| 10: restored only at a block | model, history 0 |
| 10: not tried again at a block | model, history 0 |
| 10: any displaced chunk is kept | model, history 0 |
| 10: what returns need not pay for its bytes | model, history 39 |
| 10: the store has no bound | model, history 2 |
| 10: a child waits behind its own parent | model, history 53 |
| Quote: one sat too high | model, history 0 |
| Quote: given with several childless members | model, history 3 |
