# ruled-out-branch-hides-its-payments

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `gossip_brings_a_builder_what_confirmed_on_a_branch_that_it_has_ruled_out`

## Known issue

While builders stay on different branches because one has been told `invalidateblock`, a payment does not cross to the other side if it was sent while they were cut off from each other, or confirmed before it got there. It takes a wallet's node whose courier is off, and lasts until the branches join. Leave the courier on, and rule a block out at every builder together.

## Cause

Neighbours on different tips put off their pool sync, since one is expected to follow the other. Gossip offers only what is pooled, and a builder fetches no block of a branch that it has ruled out.
A courier delivers in both cases. The test shows the confirmed one.
The [promise check](../runs/promises.md) found it, and 33d1d67 does the same.
