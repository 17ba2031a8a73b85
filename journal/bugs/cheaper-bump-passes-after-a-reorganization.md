# cheaper-bump-passes-after-a-reorganization

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the linearizability check
- **Cases:** `cheaper_bump_is_refused_across_a_reorganization`
- **Tests:** none

## Known issue

Just as a reorganization revives a saved bump, a group can acknowledge a cheaper one of the same coins. Nothing is lost and the dearer one stays saved, so never send a bump that pays less than your last.

## How it showed

With five members, seed 4935, on one channel of 371. A block had confirmed an earlier child, so its bump was `conflicted`. About 0.1 s after the builder undid that block,
a call began whose child paid more than the first and less than the bump, and it was acknowledged.

The case sends such calls all through the reorganization. It failed in two runs of two, after 13 and 16 reorganizations of 16 channels each. A lone node passed 20.

## Cause

It is not traced. [`offer_rivals`](../../crates/node/src/saved/calls/unpooled.rs) covers open records that have had no look, and probably not one that is still marked `conflicted`
when the tip has moved. That would make it a sibling of [cheaper-bump-passes-after-a-start](cheaper-bump-passes-after-a-start.md).
