# cut-off-builder-outruns-the-others

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the core
- **Cases:** `one_cut_off_builder_does_not_undo_the_others_blocks`
- **Tests:** none

## Known issue

In a network of few builders, one that was cut off can undo every block that the others made meanwhile, and payments that had confirmed can then be lost.

## Conditions

Blocks are timed, and one of three builders is cut off. A wallet on the other side makes 80 payments, each from the last one's change. They confirm, and their records end after 24 blocks. The cut heals in that builder's turn.

Every node then follows its empty branch. Only 64 of the payments fit a cluster again, and no node has the other 16. With default settings, 26 and 28 blocks were undone in two runs of two. The case sets `saved.keep_blocks = 2` to save time, and failed three times of three. If the builder is paused instead, nothing is lost.

By reading, a rescue that confirmed in time also confirms again only after its deadline, and a pool that is too small for the undone blocks loses payments too.

## Cause

A builder steps in for every turn that seems missed, whether or not it hears anyone (`crates/node/src/building/schedule.rs`, `wait`, and `take_turn` in `mod.rs`). A round of 60 s has room for six builders. So one of up to six makes a block in every round by itself, and leads whenever its turn comes first. By reading, seven of forty can do the same if they are evenly spaced.

Records end by the blocks that most builders have (`agreed_height` in `crates/node/src/builders.rs`), which is safe only if a minority's branch grows more slowly. At an interval of 2 s a lone builder gets two rounds of three, and nothing was lost.
