# reorganization-of-full-blocks-hides-the-rival

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `a_conflict_in_a_reorganization_of_full_blocks_comes_with_its_rival_and_height`
- **Tests:** none

## Known issue

After a reorganization of three or more full blocks, `conflicted` can lack its rival and give the wrong height.

## How it showed

Two blocks give way to three full ones, and the first of those, at height 2, has a rival of a saved close. The wallet's `conflicted` event says height 4, and its `by` is empty. So is that of `displaced`, so no event has the rival, whose witness a Lightning wallet needs. No `missed` tells it to look elsewhere. With blocks of 100,000 transactions both fields are right. When five blocks gave way to six full ones, it was so for every conflict in the first four: each was put at the tip. It breaks the promise on events, and rpc.md's "`by` has it in hex, if the node saw its block arrive".

## Cause

By reading, and the threshold fits: the last two full blocks are always right. saved/src/scanner.rs drops the oldest connected blocks beyond `MAX_CONNECTED_TXS` (500,000), in the same call that added them, so before any record is reconciled. saved/src/reconciler/mod.rs then finds no spender, and falls back on the tip. The block is still held by `unread`. Note its rivals in `rivals` while reading it, as is done for `Unread::Stored`, and let `lacks_rivals` wait for that. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
