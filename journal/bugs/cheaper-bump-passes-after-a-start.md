# cheaper-bump-passes-after-a-start

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the linearizability check
- **Cases:** none
- **Tests:** `a_cheaper_child_is_refused_before_the_saved_one_is_pooled_again`

## How it showed

For some milliseconds after a restart, a node acknowledged a child that paid less than the one which it had saved.

## Cause

The pool judged the call before the saved record had been offered to it.

## Fix

A call first [offers the records that it would supersede](../../crates/saved/src/calls/unpooled.rs), if they have had no look yet.
