# health-is-ok-below-every-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `health_is_ok_below_every_builder`
- **Tests:** `a_relay_or_builder_that_has_ruled_out_most_builders_branch_says_so_and_answers`

## How it showed

After `invalidateblock`, a relay at height 1 of 22 showed a spent coin. After 40 s `/health` was 200, and `may_be_stale` was false.

## Cause

A builder's tip that was ruled out counted as bearing out the node's own.

## Fix

One function, in `crates/sync/src/readiness/standing.rs`, says how the tip stands to the tips of more than half of the builders that are heard. Reads, `may_be_stale` and `/health` all go by it, and `is_ready` does not, so the node goes on saving and climbing. A branch that the node has ruled out counts for the label and for `/health`. Its reads and refusals go on, since its operator asked for that chain.

## Cost

More -28 and 503 at a node that is behind. The work is one pass over the builders for each heartbeat, as before; it was not measured.
