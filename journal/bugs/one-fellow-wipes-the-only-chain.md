# one-fellow-wipes-the-only-chain

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `one_fellows_word_costs_a_builder_no_intact_block`
- **Tests:** `a_chain_that_is_given_up_for_a_lost_block_keeps_the_others`

## How it showed

Of two builders, one made 97 blocks while the other was cut off, and the first of those was damaged. When they met, it deleted its whole chain within seconds. A relay then brought that block back, but 33 of the others were nowhere.
No lie was needed. The fellow had fetched the 64 after the gap, so a first try with six blocks lost none.

## Cause

[A node gives up a chain that the others cannot follow](lost-block-costs-the-only-chain.md), and of two builders there is only one to ask. To give it up was to delete it.

## Fix

It now [gives up only the coins](damaged-coins-cost-every-block.md), and takes the lost block as never stored. The other blocks stay, and if that one turns up while their branch is the longer, every node returns to it.

## Cost

One fellow's word still makes the builder leave its branch, which undoes what that had confirmed. Otherwise the two would stay apart for ever. The ledger doubles, and the lost block's file stays, with a name that ends in `.lost`.
