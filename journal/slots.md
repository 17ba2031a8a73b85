# Slots

**The entry that arms a state ends the lower sequences in its slot. Such a record fires only where it is sure to be the latest.**

## The problem

Two states of one channel were armed as timed closes, and the older confirmed. That forfeits the channel. `abandonarmed` was no cure: it takes a second write, and drops the channel's justices too.

## The options

| Option | Verdict |
|---|---|
| A later arming supersedes any that spends the same coin | No. A retry or a restore can bring the older state last, and the node cannot tell which is older. |
| Read the state's number from a commitment's locktime | No. It is obscured, and belongs to one protocol. |
| The wallet names a slot and a sequence, and each member fires as usual | No. A member that was down for the later state would publish the earlier. |
| The same, and only a leader fires, once a majority has confirmed it after the record came due | Chosen. A close waits for a majority. A justice has no slot, and does not wait. |

## A slot that has shown a state is closed for good

A wallet revokes on the acknowledgement, so no history may both acknowledge a sequence and show a lower one. The node used to infer "shown" from the armed row, a release that was keyed by that row, and ended records. Each of those can be deleted. So it was wrong after [a bump](bugs/bump-of-a-fired-state-frees-its-slot.md), [an early close](bugs/early-close-frees-its-slot.md), [a change of leader](bugs/trailing-leader-takes-the-state-after-a-public-one.md), [65 bumps](bugs/bumps-free-a-fired-states-slot.md), [a disarming](bugs/abandonarmed-frees-a-slot-whose-state-is-public.md) and [a broadcast before the arming](bugs/state-sent-before-its-arming-takes-no-slot.md). The first three had each got a patch of their own.

Now the slot has a mark with its lowest shown sequence, which nothing removes (`watch/shown.rs`). It is written before a firing, when a record or the pool is found to have the state, and at the latest by the entry that ends the row. It is a tombstone of a kind that was there, so the format stays.

| Tried or proposed | What came of it |
|---|---|
| Let every bump inherit the slot, and write no mark | The last record still ends. Bumps do inherit it, so that a restore can [end them](bugs/restore-brings-back-a-fired-lower-state.md). |
| Let an abandonment free the slot, as the error used to advise | It takes nothing back from the builders. The way on is a new slot. |
| Let a new slot take the next state at once | On d8508d99, with 41 in one slot and 42 in another, both succeeded and 41 fired. So closes of one funding share a slot. |
| Count any transaction of the arming in the pool | Without `funding`, a pooled fee parent would close a live channel's slot, which d8508d99 did not. So then only a firing or a bump writes the mark, and the next arming looks for what it double-spends. |
| Keep the txid of each state, for one that is sent after its disarming | A row for each update of a channel. Instead, a slot without a row takes any other spend of the funding for its old state. That also refuses beside a partner's close. |
| Let a lone node fire first, so that a failed disk stops no close | [A kill](bugs/kill-hides-a-states-firing.md) or [a write in doubt](bugs/arming-in-doubt-hides-a-public-state.md) then left no trace. It waits half a second for the mark, and goes on without it only if any start would find the row due. |
| Change the release's key in one step | During an upgrade each leader would miss the other's. Both keys are read, and both are written while a member may be of d8508d99. A start marks the slots of old records, ended ones too. |
| Log the fired record first | That needs a record that is saved but not offered. |

A group which can commit nothing fires no slot.

## Smaller decisions

- **The highest sequence is kept as a tombstone.** So it outlasts an abandonment, and travels in backups.
- **A full quota lets a state replace one that is no smaller.** Otherwise the channel would stop.
- **Two timed spends of a coin are refused without slots**, so that nobody meets this by accident. Two slots may share a fee coin.
- **A group with a member of f7429a71 refuses slots.** It may drop a label, but not this.

## What is left

A lone node that fires on a failed disk goes by its own tip afterwards. A restored node cannot know of a later state, so it [holds its closes](held-closes.md).
