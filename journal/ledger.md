# A ledger of facts

**Store what wallets asked for, with one stamp each, and derive every ending with one pure function.** Two of seven stages are built, and [half of the fourth](removals.md). **No code was written for stages 3, 5, 6 and 7, or for the rest of 4**, so [the reasons against them](#it-stops-here) are from reading alone. `saved` has grown meanwhile, by about 5,000 lines without its tests, with accounts, slots and labels among them. The second is [one stamp for every call](one-stamp.md). The first is the rules, as [a crate](../crates/ledger) that can ask no pool, clock or log, and [an audit](../crates/saved/src/audit) that holds the stored endings to them in tests. The program has neither.

## The problem

`saved` has 23,500 lines, and its bugs do not run out. Of the 303 bug pages between 5c6418f6 and f7429a71, 96 are about restores, arming, parked calls and remainders. Those hold 48 of the 64 that lost data. A quarter of the pages about `saved` and ladders blame an earlier fix, against 8% elsewhere. There are four causes:

1. **Conclusions are stored as if they were facts**: ended flags, remainders, `beaten` lists and fired copies. Records arrive in nine ways, and each must patch them.
2. **"Later" has five definitions**, one for each caller of `Survey::of`. `lifting` even rewrites stamps.
3. **One wish lives in two stores**, as a row and as a record.
4. **A retry has no id**, so a leader guesses whether a call is a retry, a repeat or a late copy.

## The options

| Option | Verdict |
|---|---|
| Go on patching | That added 6,200 lines in one release, and findings did not slow. |
| Rewrite `saved` | No. It would have to learn hundreds of fixes again. |
| One ledger of commands | No. A verdict needs a pool, and pools differ. So it holds facts, which are judged already. |
| Merge by union in place of Raft | No. That failed at 070efa2. Union is for facts that have their stamps. |
| Store nothing that can be derived | Partly. A firing and a shown rung are events in the world. |
| A lone node as a group of one | No. It costs a second write, and no page blames the lone path. |
| A ledger of facts, in stages | Chosen. By reading, it prevents about 60 of the 303, and 35 of the 64. |

## The rules

A call is judged by replaying its later *kin*, which share a txid, a coin or a channel with it. [`rules.rs`](../crates/ledger/src/rules.rs) lists what each does. An ended fact may be forgotten only if no call notices, now or later.

Work was to stop here if the rules needed more than two additions beyond the one for repeats. **They needed two**, so it can go on.

| Addition | Why |
|---|---|
| A repeat supersedes nothing | [The rule for repeats](bugs/repeat-of-a-ladder-ends-its-bump.md). Its first call is a fact too, and has done the ending. So no fact needs `repeats_since`, which the reader turns into a second fact. |
| 1. One account's calls neither repeat nor supersede another's | The first model had no strangers. |
| 2. An ancestor is withheld only if the bump has left it in *no* call | The first model withheld what any call had lost, and was never compared with a node on that. A batch of random payments showed an ancestor that one record had lost and a later one still offered. The node's own rule, to go by the last call that saved it, made forgetting noticed in 16 histories of 1,000. |

The first rule for forgetting asked only whether the wanted calls would notice. With the rule for repeats it failed 10 histories of 1,000, since a superseded call is what shows that a later one is a repeat. The first call of a run now stays until a removal follows it. A quota or a burial may still force it out, as today.

## Trials

An earlier model of 165 lines of Python agreed with a real lone builder in all of 1,500 histories, 17,845 steps. In 1,600 before those, twelve differences showed that arming an awake record again must not put it to sleep. Seed 694 was [a bug of the node](bugs/superseded-armed-record-comes-back.md). Seed 2096, in which the node fired a record whose parent the driver never saw pooled, is not traced. Without judging the kin of kin for a fact from the past, that model failed 10 histories of 1,000.

Its properties now run on the crate, with `FERRO_HISTORIES=1000 cargo test -p ferro-ledger`:

| Property | Failures in 1,000 | The planted fault | Failures with it |
|---|--:|---|--:|
| Any order of facts gives the same | 0 | An ending is stored for good | 377 |
| Restores undo no call | 0 | Stamps have no ceiling | 238 |
| Forgetting is never noticed | 0 | Any ended call is forgotten | 352 |
| A repeat ends nothing | 0 | It is abandoned first | 656 |

`Ledger::forget` compares two whole views. A node needs the same test on one fact's kin alone.

## The audit

It reads a store's records and rows as facts, without their flags. A wanted record must stand among the facts that are stored now, and an ended one must not among all that were ever stored. Each part that a bump leaves must have been saved, and `beaten` must agree with `withheld`. It runs whenever a story of `saved` with at most 64 records comes to rest, and at each step of the models of one node, the tower and the twins. It also runs on the backups of the four releases that had them, where it finds nothing, but not on their directories. It skips a member that has parked records, since those are no facts yet, and a model's node whose disk takes no writes.

| It found | Verdict |
|---|---|
| [A restored bump leaves an abandoned ladder](bugs/restored-bump-leaves-an-abandoned-ladder.md) | A bug of the node, fixed. A random test had excused it. |
| [Rungs without members lose their call](bugs/rungs-without-members-lose-their-call.md) | A bug of a fix, fixed. |
| [An abandoned record hides a beaten ancestor](bugs/abandoned-record-hides-a-beaten-ancestor.md) | A bug of the node, fixed. It was the cause of those 16. |
| [A rival makes a wanted parent beaten](bugs/rival-makes-a-wanted-parent-beaten.md) | A bug of the node, fixed but for [one form](bugs/rival-makes-an-abandoned-parent-beaten.md). It took 90,000 steps of fresh seeds. |
| [A repeat after a loss ends a restored bump](bugs/repeat-after-a-loss-ends-a-restored-bump.md) | A bug of the node, fixed by judging those endings again. |
| Under a wrong clock, a disarming can have a lower stamp than the firing before it | Cured by stage 2. The audit still reads only a record's last firing, so it does not ask whether that was disarmed. |
| Two bumps of one record can have the same stamp | Cured by stage 2. |
| A group's lost entries come before the resumed group's, whatever the stamps | The node is right, and its stamps are not. One story runs without it. |
| A restore raises stamps, so that a call seems to repeat itself | Cured by stage 2. |
| A fired record stays beside the row of its next arming | The ledger would have one awake call. Both come to the same. |

`RESTORE_SEEDS=10000..14000`, one seed to a process, had 14 failures before stage 2 and 9 after it. With the fix for repeats and a stricter model it had 6, of which 2 are left:

| Seed | Cause | State |
|---|---|---|
| 11233 | A restored disarming ended a firing, and the audit saw no cause. | It passes since [removals are worked out](removals.md). |
| 11254, 13642 | [A firing hides a first submission](bugs/firing-hides-a-first-submission.md). | Fixed |
| 10343 | The model forgot the first call of a superseded package once that was armed and had fired. By the specification it is still a repeat. | The model is corrected. |
| 11992 | [A restore leaves a carried parent](bugs/restore-leaves-a-carried-parent.md). | Open |
| 13601 | A submission repeats a fired arming, and the audit reads that arming's stamp as an earlier submission. The node is right. | It still fails. The ledger needs a rule for such a repeat, which it would date from the arming. |

Of the fresh seeds `20000..24000`, six failed before these changes, and five of those still do. 21539 is that open bug. 21844, 21853, 22717 and 23617 are [another](bugs/repeat-outlasts-its-first-calls-end.md). In each of the five, something stays saved that should have ended.

The last five rows of the first table are the work of stages 2 and 4, and no new rules. The lost entries show that a ceiling beside each member's key is not enough: a resumed group never saw the stamps that it lost. That becomes part of the limit on wrong clocks.

## It stops here

Five more stages were planned, with a format for facts and a budget of 7,150 lines in place of 11,449. d8508d99 has those plans. They were weighed against the 127 reports on that release, by reading.

| Stage | Planned hours | Reports that it would prevent, at best |
|---|--:|---|
| 3. Call ids | 4 | 2 |
| The rest of 4. Armed records are facts | 5 or more | 8, of which three were freed slots |
| 5. Derived endings | 9 | 2. It still forgets under a quota. |
| 6. An outbox for parked calls | 4 | 2 |

A few hundred lines of other rules reach those 14. The ledger answers *which call ends which*, and that largely held. The bugs were about who pays, and about what a store cannot know.

**The crate and the audit stay as a frozen oracle.** They are in no release, and have found five bugs. They know no slot, label or goal, and are not to be taught those, which are simpler as checks in the tower's model.

Stages 3, 5, 6 and the rest of 4 were weighed against the code, and not built. This is by reading:

| Stage | Why it cannot land alone with less code |
|---|---|
| 3 | An id tells a retry from a repeat, which is about 30 lines of `Lateness`. But two calls that were parked must still not void each other, so the leader must go on knowing which are acknowledged. And `Ferro-Route` is documented without an id, so the old rule would stay beside the new. |
| The rest of 4 | Climbs, endings and burials name a record by its serial in the log. A row that woke in place would need one, which is what its copy is. Released directories have those copies, so their code stays. |
| 5 | A member of f7429a71 applies only the endings and remainders that an entry spells out. So a leader must write those until its group is upgraded, or hold every bump back until then. Released remainders stay as records, with all that finds their wholes. And since causes are forgotten, a standing must be stored in any case. The new code would come beside the old, and little could go. |
| 6 | It needs 3 and 5. |
| 7 | It needs 4 and 5. |

So the order of the stages was a wrong guess. What would let code go is one conversion: a start, a restore and a group's upgrade turn every old record into facts, and the group logs nothing meanwhile. Stages 4 to 6 are then one change, which needs all the cases and an independent attack before it lands. It was not begun: no prototype shows that it would fit the budget, and the cures of bugs that lose data went first.
