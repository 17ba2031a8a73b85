# cut-off-builder-outruns-the-others

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the core
- **Cases:** `one_cut_off_builder_does_not_undo_the_others_blocks`
- **Tests:** `a_minority_of_builders_never_has_a_branch_that_would_undo_settled_blocks`, `the_chain_keeps_its_pace_with_half_of_the_builders_and_half_its_pace_with_fewer`

## How it showed

Blocks were timed, and one of three builders was cut off. A wallet on the other side made 80 payments, each from the last one's change. They confirmed, and their records ended after 24 blocks. The cut healed in that builder's turn.

Every node then followed its empty branch. Only 64 of the payments fitted a cluster again, and no node had the other 16. With default settings, 26 and 28 blocks were undone in two runs of two.

## Cause

A builder stepped in for every turn that seemed missed, whether or not it heard anyone. So one of up to six made a block in every round by itself. In a larger network the majority left rounds empty where six absent builders came in a row.

Records end by the blocks that most builders have, which is safe only if a minority's branch grows more slowly.

## Fix

A builder counts another as present if a fresh heartbeat shows it on this branch, at most one block behind.

- While fewer than half are present, it leaves a round empty after each block.
- The absent builders share half of a round's grace periods, so those that are present reach every round.

Two other rules were worked through, and not built. If a minority took only its own turns, 19 neighbours of 40 would make 19 blocks while the others made five, and a sole survivor would make one in 40 minutes. Going by silence alone takes 14 s, which is several blocks at a short interval, and misses a builder that hears heartbeats but gets no blocks.

## Cost

While most builders are dead, blocks come at half the pace, since the survivors cannot tell that from a cut. Exactly half keep the full pace: no record ends on the other side then. No rule of validity changed, and `generatetoaddress` is not slowed.

A minority can still lead in the first rounds of a cut. In the test it could undo at most one block among three or five builders, and at most three among seven or 13. It also wins if it goes on while every other builder stays down.
