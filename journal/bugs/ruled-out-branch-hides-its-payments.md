# ruled-out-branch-hides-its-payments

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `gossip_brings_a_builder_what_confirmed_on_a_branch_that_it_has_ruled_out`

## Known issue

While builders stay on different branches because one has been told `invalidateblock`, a payment that confirms on one branch before it has reached the other does not get there. It takes a wallet's node whose courier is off, and lasts until the branches join. Leave the courier on, and rule a block out at every builder together.

## Cause

Gossip offers only what is pooled, and a builder fetches no block of a branch that it has ruled out. A courier keeps a confirmed package for the builders that lack its block.
The [promise check](../runs/promises.md) found it, and 33d1d67 does the same.
