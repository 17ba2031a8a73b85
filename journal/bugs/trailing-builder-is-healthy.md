# trailing-builder-is-healthy

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of the design
- **Cases:** `builder_that_trails_the_others_says_so`
- **Tests:** `a_relay_or_builder_that_has_ruled_out_most_builders_branch_says_so_and_answers`

## How it showed

A builder behind a pruning relay stayed at height 1 of 31, and heard every builder. After 40 s `/health` was 200, with no label.

## Cause

The label exempted builders from trailing.

## Fix

One function, in `crates/sync/src/readiness/standing.rs`, says how the tip stands to the tips of more than half of the builders that are heard. Reads, `may_be_stale` and `/health` all go by it, and `is_ready` does not, so the node goes on saving and climbing. A builder counts its own tip as one of them, so of two builders neither can mark the other. It goes on answering and building.

## Cost

More -28 and 503 at a node that is behind. The work is one pass over the builders for each heartbeat, as before; it was not measured.
