# stranded-relay-answers-from-the-undone-branch

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_relay_that_must_undo_a_pruned_block_gives_no_reads`
- **Tests:** none

## Known issue

A pruning relay that must undo a pruned block, and finds no snapshot, answers from the undone branch for a minute.

## How it showed

- **Steps:** The relay has `keep_bytes = 1`, and is at height 36. Six blocks are undone, and the new branch reaches 56.
- **Expected:** -28 within seconds. A relay beside it that does not prune follows at once.
- **Got:** For 59 s it answers from the undone branch, with `blocks` 36 and `headers` 56. For 29 s `may_be_stale` is false. In a separate run of 16 s, `/health` stayed 200, and `gettxout` showed a coin that the chain had spent.

## Cause

`crates/sync/src/snapshots/mod.rs:257` sets `awaits_snapshot` only once a download has begun, and not when `Need::Stranded` is found. `crates/sync/src/readiness/mod.rs:262` measures the lag by the best *reachable* block, and no block of the new branch is reachable. Lines are those of 5c6418f6.
