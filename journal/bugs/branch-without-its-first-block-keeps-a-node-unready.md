# branch-without-its-first-block-keeps-a-node-unready

- **State:** open
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** a model's test with a scripted builder that withholds blocks
- **Cases:** `builder_that_withholds_a_branchs_first_block_makes_no_node_unready`
- **Tests:** none

## Known issue

One builder can make any node that it links to refuse packages with -28, by sending it a long branch without the first block. Submit to another node.

## How it showed

[A builder](../../docs/security.md) that withholds blocks can stall others for 30 s at most. A script dialled a relay with one builder's key of three, and showed 100 empty blocks. It withheld the first, and sent one of the others each second.

For 45 s the relay answered `submitpackage` with -28, "it is catching up", while it followed the honest builders through 25 blocks. With the headers alone it stayed ready. By reading, an unready node climbs no ladder, an unready builder makes no block, and a new branch renews the attack.

## Cause

`note_whole_block` in `sync/src/blocks/readiness.rs` counts every whole block on the way to a far tip as a sign that the node is behind, although this one's parent is lacking, so that it can never be validated. `next_state` in `sync/src/readiness/mod.rs` discounts only strangers, and a builder that dials in is none.
