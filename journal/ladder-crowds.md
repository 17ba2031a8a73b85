# A property of ladders that meet

`crates/node/tests/it/ladders/crowds` makes histories of two to six ladders on one parent. They meet by a coin, by version 3, or in a cluster that holds four. They are submitted or armed, with delays and claims, at a builder, a relay or a group. Bystanders, repeats, restarts and reorganizations come at random. Half of the histories also have rivals, near deadlines and empty blocks.

The history notes the highest rung that each ladder has had a reason for. After each step no pool, block or event may have a higher one, and every builder must hold each ladder that is due, or another in its place.

## It fails without the fixes

Each was undone in a copy, and CI's 50 seeds were run. It was not run on 5c6418f6 itself.

| Undone | Histories that fail |
|---|--:|
| Waiting behind another ladder | 30 |
| Blocks cost a locked ladder nothing | 5 |
| Waiting beside a bystander | 4 |

## The runs

| Seeds | Failures | Cause |
|---|---|---|
| 0..100 | 40 | [confirmed-ladder-cannot-be-armed-again](bugs/confirmed-ladder-cannot-be-armed-again.md), and the history arming ladders that had lost their coins. The latter recurred in the next two runs. |
| | 53, 56 | 53 is the second allowance below. 56 was not traced, and passes with it. |
| 0..1000 | 163, 744 | By reading, [unseen-bystander-raises-a-ladder](bugs/unseen-bystander-raises-a-ladder.md) |
| | 511 | The model: a block counts if other builders hold the rung. |
| 0..3000 | 1341, 1674 | [A saved priority of zero](bugs/cheap-ladder-makes-ladders-fight.md) |
| | 1357, 1725, 2183 | Groups. They pass with the fix of [followers-own-pool-raises-a-ladder](bugs/followers-own-pool-raises-a-ladder.md). Only 1725 was explained, by reading. |
| | 1246, 1455, 1551 | The model: rivals that a reorganization brings back, and the size of a claim |
| 0..5000 | 3027 | unseen-bystander-raises-a-ladder, which is open |

## What it allows

- A node that restarts while the builders hold several children of a version 3 parent may outbid them. That is the open bug.
- If an armed ladder's parent is in blocks that are ruled out, the builders' heartbeats still name the old height for a moment. The node must assume that the lowest of those blocks has the parent, so a short deadline can come early.

## The older model

A second reading of three changed checks found two bugs. `is_behind_fellows` was right, and [the node was not](bugs/cheap-ladder-makes-ladders-fight.md). The excuse for kept-out records [was too wide](bugs/full-relay-makes-each-ladder-outbid-the-last.md). With waiting ladders made to ignore blocks and deadlines, "a ladder shows no rung" fires in 1 history of 200.

## Through a gateway

`tests/outside/cases/ladders/test_groups.py` has the cases of fights, locks, deadlines and wide pins on real processes. All five pass, and fail at 5c6418f6. The case of 4,200 refused packages has no such form.

## Two failures that were the model's

A search of 2,000 seeds had two failures. In both the node had followed the specification, and `crowds_that_once_failed_pass` replays them.

| Seed | What happened | What the model now allows |
|---|---|---|
| 1001409 | A reorganization left a version 3 parent with two children, on rungs 0 and 7 of equal ladders. Both deadlines were near. The first stayed on rung 0, since any other rung would have to replace its sibling's 384,000 sat too. | A top rung that cannot replace the dearest ladder excused only a ladder that the builder lacked. Under version 3 alone, it now excuses one that is held. |
| 1000180 | A ladder waited behind two others of 3,000 sat, in a full cluster that also had a stranger's 4,500. An empty block raised those two to 6,000. The stranger was then the worst, and the third outbid it with 8,000. A trace of the decisions showed that order, all in one turn. The events had told of the third climb first. | The model has always allowed that for a pool that it sees, but it looks only between turns. Before an empty block it now also judges each keeper's pool with its ladders one rung higher. |
