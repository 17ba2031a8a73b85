# lost-block-costs-the-only-chain

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, security
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_chosen_peer_cannot_make_a_builder_give_up_the_only_chain`, `a_named_peer_that_was_away_cannot_make_a_builder_give_up_the_only_chain`, `one_builder_of_several_cannot_make_another_give_up_its_chain`, `a_reorganization_that_needs_a_lost_block_does_not_cost_the_only_chain`, `a_disk_that_is_away_during_a_reorganization_costs_no_chain`, `a_block_that_stays_unreadable_does_not_hold_the_tip_for_ever`, `a_lost_body_that_nobody_sends_does_not_hold_the_tip_for_ever`, `a_lone_node_refuses_to_undo_a_damaged_block_and_keeps_its_chain`, `a_ruling_that_is_refused_for_a_lost_block_is_not_kept`

## How it showed

A sole builder had lost one old block, and its relays had pruned it. While they were away, one peer that was far behind made the builder delete its whole chain
within three seconds. Any peer that it had dialled would do, and needed no lie. Ten seconds of failed reads during a reorganization deleted a sound chain, too.

## Cause

[The cure for damaged blocks](damaged-chain-acknowledges.md) gave a chain up in two places, and neither asked whether another could be had. Both took a read that had failed for a block that was gone.

## Fix

One rule, in `readiness/marooning.rs`, replaces both. A chain is given up only on the word of ready, named nodes that have pruned nothing and whose chain lacks the lost block:

- If the tip waits for that block, one that has as much as the tip is heading for.
- If the others cannot follow, two builders, or the only other one, once they have all that comes before the block. A sole builder keeps its chain.

A block that the disk will not read gets five minutes, during which it is tried again. A missing or damaged one gets ten seconds at most, as before.

At first a lone builder that was told to invalidate a lost block refused, but kept the ruling. It made no more blocks, and after a restart its -28 said that it waited for a peer.
Now the blocks are read before the ruling is written, and a node that starts with its tip held by a lost block says so.

The chain's own test that it gives up after five tries is now a test of the node, since only the node knows what others have. A test of real nodes demanded that a lone builder
delete its chain. It now gives that builder a fellow, and demands the same exit, message and saved package.

## Cost

A node with no such witness stays as it is, and `/health` says that its chain is damaged. If that is a sole builder whose relays never had the block, they stop at it until an operator
empties the builder's `chain/`. If the other builders have restarted and no named node vouches for them, they wait for the lost block too, until `assumeready`.
`invalidateblock` reads the blocks that it undoes once more, and has to be repeated if one was lost and has been fetched again.
A bad sector holds a reorganization for five minutes.

Of two builders, one can still lie the other out of a damaged chain, if no peer that it chose has built on the block. That gains nothing: a builder can undo any chain by signing a longer one.
It could also happen with no lie, so [the blocks now stay](one-fellow-wipes-the-only-chain.md).
