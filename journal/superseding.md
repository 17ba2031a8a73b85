# Superseding asks neither the pool nor the chain

## The problem

The outside check found superseded records that were still there: 36 to 761 lookups in nearly every fault run for records that were
conflicted, and one to three in some runs for open ones. The model had found a third case (seed 134230): a record was imported again
while its bump was confirmed, and a reorganization revived both.

All three had one cause. The rule compared two fees, and worked each out from the chain's coins. A conflicted record has lost a coin,
so [we had left settled records out](stamps.md). And for a moment after a reorganization, a parent is neither in the chain nor yet in
its child's record. The model had missed both because it had been told of them: it demanded nothing unless both records were open and
the tip had stood still.

## Options

| | |
|---|---|
| Save each transaction's fee | Not built. It needs a new format, and old records, imports and confirmed members would still need a second way. |
| Also look for coins in the pool | Not built. It cures only the open case. |
| **Do without the values** | Chosen. |

A bump spends no outside coin that its victim does not. So nearly every input is on both sides of the comparison, and cancels. What is
left is the outputs, the coins that the two records create themselves, and any coin that the bump leaves out. Only that last is looked
up. The rule is now a function of the two calls, and `supersede.rs` knows nothing of what is confirmed. A member of the later package is
"new" unless the earlier record has it or descends from it.

That also closed a hole. A confirmed member used to be left out of the comparison while its outputs still counted as inside. So a bump
could bring a coin of its own, by sending along the old transaction that made it, and still end the record.

## Can this lose a rescue in a reorganization?

No more than the rule always could. Every outcome now equals that of one order which was always allowed: both calls arrive while both
packages are open, and then the chain moves. Whatever conflicts with an outside coin of the bump conflicts with its victim too, unless
it *is* the victim. So when a reorganization revives the victim, the bump is open or confirmed.

One consequence is worth knowing. If a wallet replaces a parent and child by a rival of that parent, and the old parent confirms after
all, the child is no longer saved. That was already so on one node. Now it is also so on a node that learns of the rival late.

## What is left

- If the bump leaves out a coin, that coin is spent in the chain, and the block that made it is pruned, the node cannot compare the fees.
  It keeps the old record, which is conflicted or confirmed, until its blocks are up.
- [One ended ladder can still come back](gateway-check.md) through a gateway. The evidence against it is a package that was itself
  superseded, on nodes that have never seen the ladder, so they cannot know to keep it. Keeping the last victim of each bump would only move
  the case one submission further. Keeping all would make a loop of bumps fill the disk outside the quota. We built neither.

## The model

It now demands superseding whatever the two records' fates, and while the tip moves. Putting the old exception back fails it in 43 steps.

Its two other reports from seed 100,000 on were its own mistakes, and both are traced now.

- **184047, "overpays".** A stranger's rival got in only together with a lighter witness of its parent, which tipped the diagram. The
  model tried each member of a refused package alone, though its comment said "with its ancestors". It now tries both.
- **177439, no rival in the event.** The rung that was shown was evicted. The rival spent a coin of the grandparent of a higher rung, so
  it had displaced nothing that the ladder showed. The model now looks for rivals of the shown rung.

It had also stopped noticing a ladder that ignores its parent's other children, because chance seldom made one. Two new actions give a
ladder's parent a stranger's child and take it away again. That break is now caught after 892 steps, where 500,000 had missed it.

    tools/break-rules/run "Saved: a ladder ignores" "Saved: a settled record" "Saved: a coin that"

## The long runs

The new actions gave every seed a new history (the tallies: `070efa2:results/saved-model/after.txt`). Ten million steps from seed 100,000 found one fault, three times.
After a reorganization a relay saves below the going price for some blocks, and a ladder that was acceptable only so got no look when that ended. Fixed, those
seeds ran clean. Ten million more, from seed 0, left five reports.

- Twice, once in each run (166399 and 96740), blocks ended an abandonment or a bump, and in the same step a stale call came that it would have stopped. The node
  was right, and the model buried records only at its checks. It now allows either outcome in such a step.
- **Four "overpays" are still reported** (the first is seed 18836). We read only the shortest, 23632. There a stranger took away a rung, which would let the pool restore an earlier rival of
  its parent, and the rung that the model wants cannot pay for both. The fees fit that reading, but we have not confirmed it, and have not eased the model.
