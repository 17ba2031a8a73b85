# late-follower-raises-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `follower_that_is_late_for_a_block_raises_no_ladder`
- **Tests:** `a_follower_that_is_late_for_a_block_raises_no_ladder`

## How it showed

It takes no fault. A block conflicts a pooled rival of 3,000,000 sat. The gateway shows that block, and acknowledges a ladder on its rung of 1,000 sat. One follower needs a second longer for the block. The builder then holds the rung of 4,096,000 sat, with no live rival and no further block. It holds the first rung if the wallet waits for that follower. A ladder should show "only the cheapest acceptable rung that would make the next block", and a group should answer as one node would.

It needs no rival either. If the block confirms the ladder's parent of 20,000 vbytes, the ladder pays for that parent again: 32,000 sat in place of 1,000.

A lone relay overpays in the same way if one of three builders is late for the block: 128,000 sat, for a dead rival of 100,000.

## Cause

The follower applies the ladder's entry on its old tip, and `choose` in `crates/saved/src/ladder/choice.rs` goes by its old pool. `permit` in `crates/saved/src/log_requests.rs` asks for that rung. The request names no tip, and `may_climb` in `crates/saved/src/calls/member/mod.rs` logs it unchecked. `heed_builders` in `crates/saved/src/ladder/climb.rs` likewise takes a refusal from any tip.

## Fix

A member asks for no climb while it hears a ready member with more work. It hears of that work before any entry that was judged from that tip.

## Cost

A late member's climbs wait for its block. The last form above has [a page of its own](late-builder-raises-a-ladder.md).
