# cheaper-bump-passes-after-a-reorganization

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the linearizability check
- **Cases:** `cheaper_bump_is_refused_across_a_reorganization`
- **Tests:** `cheaper_bump_is_refused_across_a_reorganization`

## How it showed

With five members, seed 4935, on one channel of 371. A block had confirmed an earlier child, so its bump was `conflicted`. About 0.1 s after the builder undid that block,
a call began whose child paid more than the first and less than the bump, and it was acknowledged.

The case sends such calls all through the reorganization. It failed in two runs of two, after 13 and 16 reorganizations of 16 channels each. A lone node passed 20.

## Cause

[`offer_rivals`](../../crates/saved/src/calls/unpooled.rs) covered open records that had had no look, but not one that was still marked `conflicted`
when the tip had moved. It is a sibling of [cheaper-bump-passes-after-a-start](cheaper-bump-passes-after-a-start.md).

## Fix

A call first has a look taken at the conflicted records that it would end. The case then passed two runs of two, of 40 reorganizations each.

## Cost

Up to 16 reads of the disk, for a call that shares coins with conflicted records. It was not timed.
