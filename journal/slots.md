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

## Smaller decisions

- **A higher sequence is refused once the old state is due.** A wallet revokes on the acknowledgement, and by then a node that has since been deposed may have published.
- **A group logs that a state is due before it shows it**, since [the next leader may lack the blocks](bugs/trailing-leader-takes-the-state-after-a-public-one.md). That release is a tombstone of a kind that was there, so the format stays. The price is that a group which can commit nothing fires no slot. To log the fired record first would have needed a record that is saved but not offered.
- **A higher sequence is also refused while a bump offers the old state.** The first version [missed that](bugs/bump-of-a-fired-state-frees-its-slot.md), and the second missed [an early close](bugs/early-close-frees-its-slot.md).
- **The highest sequence is kept as a tombstone.** So it outlasts an abandonment, travels in backups, and falls under the cap on tombstones.
- **A full quota lets a state replace one that is no smaller.** Otherwise the channel would stop.
- **Two timed spends of a coin are refused without slots**, so that nobody meets this by accident. Two slots may share a fee coin.
- **A group with a member of f7429a71 refuses slots.** It may drop a label, but not this.

## What is left

A lone node writes no release, so that a failed disk does not stop its close, and goes by its own tip. A node that is restored from an old backup cannot know of a later state. The manual says to arm the latest first.
