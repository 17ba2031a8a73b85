# A naive model of saved packages

## The problem

At e160449 the pool, which had a naive model, gave no wrong verdict in 160,000 operations. Saved packages had eleven
known bugs. They did have a random test, but it drove `Saved` alone, knew no ladders, and had been written beside the
code, with the same blind spots. We wanted a judge that knew only the specification, that would find those bugs
unprompted, and that would then hold [the rewrite](saved-convergence.md) to the same standard.

## The design

The model is in [`crates/node/tests/it`](../crates/node/tests/it/model/mod.rs). Its first version was written before the rewrite
could be read. Where the specification can be read two ways, it has since taken [the node's reading](../docs/spec.md). It drives a whole `Node` through `Input` and `Output`. Strangers are real links, and a relay gets its blocks from a real builder.

After each step the node has two seconds from the last change of its pool, price or tip. Then the model checks:

| | |
|---|---|
| Existence | The node lists exactly the records that were acknowledged and have not ended in one of the three ways, with the right stamps. A crash can come after any input, and often comes the moment that a reply does. |
| State | Each state follows from the model's own account of the chain, and from the pool. |
| Promise 6 | The pool refuses every open record that it lacks. Of a record that no pool takes whole, it refuses every piece. |
| Too low | While a rung is acceptable, one is shown. No higher rung is acceptable if the shown one is out of the template (on a relay, under the going price), was passed over, or is near its deadline. |
| Too high | No ladder passes a rung that would have made the template at every moment of the step. |
| The rest | Never two rungs at once, an event for each change, the quota, refusals for a later stamp, and pruning. |

Decisions that mattered:

- **The slow background pass is off in four histories of five,** and so, in most, is the pool's own restoration. Both hide a
  missed wake-up. When a check fails, the model waits ten more minutes and says whether the wake-up was late or never came.
- **Asking must not wake anything.** `getpackagestatus` gives a ladder a look, and `testmempoolaccept` adds saved
  ancestors. So the model reads the listing and calls `Node::dry_run`, and asks for statuses only afterwards and not always.
- **Doubt is a state.** After an unanswered call or a write in doubt, a record is `Unknown`. The next listing decides,
  and binds the node from then on. Excusing such records for good would have excused most of every history with a crash.
- **Each seed draws its own mix,** leaving out a quarter of the kinds of action and making another quarter four times as
  common. Pools hold 1,500 vbytes and up and blocks 1,300, so a hundred steps reach what takes hours at full size.
- **"Would have made the block" is tried, not worked out.** The model loads the pool's contents into a pool of its own,
  submits the rung and builds the template. That is slow, so it is done only when a ladder has climbed without a block to excuse it.
- **Copies of a ladder have a model of their own,** with ample blocks and rivals priced to lose to one known rung, so
  that the right rung is known exactly. Holders are killed, and also paused with their links open.
- **Violations are counted by kind, and a history of each kind is cut down.** Each step has its own dice, so steps can be
  left out.

## On the old code

Commit b5d0b91 is e160449 with the model and nothing else. Of 32,961 histories (2,000,258 steps), 22,274 broke a promise
(the tally: `070efa2:results/saved-model/before.txt`).

    git checkout b5d0b91
    FERRO_STEPS=2000000 FERRO_THREADS=4 cargo test -p ferro-node --test it one_node -- --ignored --nocapture
    FERRO_SEED=22810 cargo test -p ferro-node --test it one_node -- --ignored

A kind is a check and, in brackets, a circumstance. One kind can have several causes, so the count and the steps to the first
are the kind's. The seed is of a history that we read, and that shows the very bug.

| Known bug | Kind | Histories | First after, steps | Seed |
|---|---|--:|--:|--:|
| A package ends a record by evicting it | an open record is lost | 27 | 71,136 | 22810 |
| A package evicts its own member | stuck (two members are siblings) | 6 | 347,700 | 36030 |
| A version 3 child of an unconfirmed coin | stuck (versions 2 and 3) | 81 | 25,665 | 13200 |
| A bad witness is saved | an acceptable record is not pooled (a bad witness) | 4 | 28,544 | 476 |
| The top rung is blocked | a ladder shows no rung | 295 | 7,023 | 114 |
| Priced by a chunk that is too large | a ladder overpays | 809 | 6,458 | 12967 |
| Itself the first chunk left out | out of the template (first chunk left out) | 3,857 | 1,763 | 252 |
| Its other payer goes | out of the template (its parent lost another child) | 3 | 504,718 | 8345 |
| A rung by hand is not written | not pooled (a rung sent by hand) | 18 | 172,854 | 25303 |
| A witness swap makes room | not pooled (after a witness swap) | 7 | 461,323 | 28306 |
| Behind 33 larger records | not pooled (over 32 records wait) | 1 | 474,266 | 7850 |
| Two rungs both pay | a ladder pays twice | 27 | 6,225 | 3314 |
| One rung's conflict ends the ladder | an open ladder is lost (some rungs double-spent) | 823 | 1,724 | 5102 |
| A reorganization of over 24 blocks | ends too soon (settled 24 blocks ago) | 4,618 | 1,059 | 25040 |
| A revived record sends no refusal | the event `waiting` is not sent | 1,947 | 612 | 14420 |
| Copies bid against each other | copies climb too far (the second test) | 947 of 1,014 | 4 | 6 |

Two notes. "Behind 33" did not appear in 1,500,000 steps until we added an action that saves dozens of packages at rising
feerates: with random fees the floor refuses most of them. And in seed 8345 the payer that goes is a child of the rung, not of its parent.

It also found a loss that nobody knew of. An abandonment is in doubt, the same package is then acknowledged without a write, and
a crash deletes it (seed 1148). We did not read every kind in the tally, and a few may be errors that the model still had then.

## On the rewrite

The rewrite lost no acknowledged record and revived no abandoned one in any run. The model found fourteen lesser faults in it.

| Fault | Cure | Commit |
|---|---|---|
| A builder's ladder stayed on a rung that its own full pool kept out (1 history in 40). | A builder has no second way in. Its going price *is* what its pool takes. | e1f1e61 |
| A ladder overpaid, since "would make the block" ignored the rung's other chunks and what it replaced. | The answer is read from the staged chunks. | e1f1e61 |
| Nothing woke a ladder when the going price fell. | Ladders set alarms for both directions. | e1f1e61 |
| A replacement that was judged as after a drain waited for room that it did not need. | It waits for any departure. | e1f1e61 |
| A conflict mined again at the same height kept a stale note, and the record ended late. | The note is compared at every look. | e1f1e61 |
| A top rung that only the going price let in was not reviewed when that rose. | It has an alarm too. | 3230083 |
| A package that would swap a witness waited for room that it did not need. | As for the drain. | 3230083 |
| A record displaced by another in the same turn was not told of the rival. | A look first notes a departure. | 3230083 |
| Whether double-spending only an ancestor ended a record depended on which of two writes finished first. | It never does. | 3230083 |
| A holder that resumed, met a rival and then got a block that it had missed, climbed one rung too far (1 in 4,500). | Blocks that it already knew of count from the old rung. | 3230083, ef64660 |
| A conflict noted at a later block was not noted again when that block was undone. | A reorganization wakes those. | 6ae2c84 |
| A record in two parts, of which one pays for the other's replacement, stayed out. | It is also offered whole, with its confirmed members. | fb45bcc |
| A repeated ladder failed to end a record, having lost the ancestor that gave its fee. | The rule is applied to the saved ladder. | fb45bcc |
| An abandonment that was finished at a start erased the note of a conflict. | The note is kept. | fb45bcc |

Our first cure for the holder reused the ten seconds of grace that a copy's rung has. That swallowed the next block as well,
and the model said so after 60,000 steps. `cargo test` runs 40,000, so the mistake was on the main branch for three minutes.

## The long runs

The tallies (`070efa2:results/saved-model/after.txt`) are of simulated time on a busy machine, and [the commands](../docs/testing.md) are the usual ones.

| Commit | Test | Steps | Histories that broke a promise |
|---|---|--:|---|
| c219ee1 | one node | 10,000,000 | 0 |
| 7c8a0a9 | one node | 9,999,672 | 7: the last three faults above, and two errors of the model |
| 7c8a0a9 | copies | 500,000 | 0 |
| 82acb12 | one node | 9,999,944 | 1: a ladder came back from a crash a rung too high |
| 4756065 | one node | 9,999,887 | 3: importing a ladder that the node already had could end it |
| **ae2973f** | **one node** | **10,000,000** | **0** |
| ae2973f | copies | 500,000 | 0 |
| ae2973f | one node, from seed 100,000 | 9,999,860 | 3, see below |

In the first of those (seed 80013), a block came during the ladder's write. The reply took account of it, but the note on the disk did not until a moment later,
so a crash in between counted that block against the ladder. The note is now written again before the reply.

The three on fresh seeds are still reported, because we did not want to ease the model again. None loses a record.
All three [have since been settled](superseding.md#the-model).

- **184047, "overpays".** A stranger's package conflicted with itself, the intake admitted the rival in it, and the ladder outbid that in the same step. The pool's log shows
  the rival and the refusal of the lower rung, so we read this as the model's mistake.
- **177439, no rival in the event.** The shown rung was evicted, and the rival that the model means had displaced an ancestor of a *higher* rung. We read this as its mistake too.
- **134230, a superseded record is there.** We think that it was imported again while the package that ended it was confirmed, and a reorganization then revived both.
  That would be the [known departure](../docs/spec.md) that only open records supersede each other. We did not trace it further.

A step takes about 0.2 ms of one core. **A clean run is not the end of the bugs.** Between the first two runs the node's saved packages did not
change. We added one action, which gave every seed a new history, and three faults appeared, each once in ten million steps. Expect more at that rate,
and run other seeds (`FERRO_FIRST_SEED`) and not only these.

To see that the model still has teeth, [`tools/break-rules/run Saved`](../tools/break-rules/run) breaks 30 rules in turn
(the table: `070efa2:results/saved-model/breaks.md`). It caught 29, and 25 of those within 7,000 steps. It missed a ladder that sleeps through a falling
price, because prices fell only with blocks. That is the action that we added, and it now catches that one too.

## Where the model was wrong

More of its alarms were its own fault than the node's. Each was settled from the specification, and these are the ones that made it
less strict:

- **One input can change the pool many times.** A rival can enter and be outbid before the model looks. So a climb is now
  excused if any package of the step, or any member of one, would have called for it. It is also excused while the pool is over its cap,
  which the model's own pool cannot reproduce.
- **A lighter witness is not always easier to admit.** The heavier one can overfill a cluster, and so become a replacement that
  may use the headroom. The model does not follow which witness the node kept, and demands only what holds for every mix.
- **Ladders can outbid each other in a long chain,** half a second a link. So the two seconds run from the last change.
- **A ladder is `waiting`** while it shows the builders a rung that its own floor refuses, even if a lower one is still pooled.
- **A node that did not see a conflict arrive** cannot know its height. The record may end late, but never early.
- **Superseding is demanded only while both records are open.** Once a coin is spent in the chain its value is gone, and with it the fee. That excuse hid two faults, and [is gone](superseding.md).

## What it does not check

- The pool's verdicts and the going price, which it takes from the node. The pool has [its own model](pool-model.md).
- That a valid ladder is accepted, or that a refusal gives the right reason.
- Overpaying in a step with several tips, or on a ladder whose first reply was lost.
- Builders' refusals together with scarce blocks: the first test has no parcels, and the second has ample blocks.
- The background pass itself, since no wake-up is left for it to make up. It has a unit test.
- Real signatures, failed reads, the real store, and scale. Histories hold at most a few hundred records.
