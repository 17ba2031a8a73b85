# stranded-relay-answers-from-the-undone-branch

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_relay_that_must_undo_a_pruned_block_gives_no_reads`
- **Tests:** `a_relay_that_must_undo_a_pruned_block_gives_no_reads`

## How it showed

- **Steps:** The relay has `keep_bytes = 1`, and is at height 36. Six blocks are undone, and the new branch reaches 56.
- **Expected:** -28 within seconds. A relay beside it that does not prune follows at once.
- **Got:** For 59 s it answers from the undone branch, with `blocks` 36 and `headers` 56. For 29 s `may_be_stale` is false. In a separate run of 16 s, `/health` stayed 200, and `gettxout` showed a coin that the chain had spent.

## Cause

`crates/sync/src/snapshots/mod.rs:257` sets `awaits_snapshot` only once a download has begun, and not when `Need::Stranded` is found. `crates/sync/src/readiness/mod.rs:262` measures the lag by the best *reachable* block, and no block of the new branch is reachable. Lines are those of 5c6418f6.

## Fix

One function, in `crates/sync/src/readiness/standing.rs`, says how the tip stands to the tips of more than half of the builders that are heard. Reads, `may_be_stale` and `/health` all go by it, and `is_ready` does not, so the node goes on saving and climbing. If they are ahead on a branch that the coins cannot reach, the grace is a second, whether or not a download has begun.

## Cost

More -28 and 503 at a node that is behind. The work is one pass over the builders for each heartbeat, as before; it was not measured.
