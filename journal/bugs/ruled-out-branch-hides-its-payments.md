# ruled-out-branch-hides-its-payments

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent promise check
- **Cases:** none
- **Tests:** `gossip_brings_a_builder_what_confirmed_on_a_branch_that_it_has_ruled_out`, `payments_cross_both_ways_between_builders_that_a_ruling_keeps_apart`

## How it showed

While builders stayed on different branches because one had been told `invalidateblock`, a payment did not cross without a courier if it was sent while they were cut off from each other,
or confirmed before it got there. The [promise check](../runs/promises.md) found it, and 33d1d67 does the same.

## Cause

Neighbours on different tips put off their pool sync, since one was expected to follow the other. Gossip offers only what is pooled, and no node fetched a branch that it would not follow, unless it tied.

## Fix

A ready peer whose tip has been lower than ours, or ruled out, for four seconds is treated like one whose branch ties. Its blocks are fetched and read for their transactions, and its pool is synced at its own height.
The chain now keeps the bodies of an invalid branch for that. A peer that [may only be slow](slow-neighbour-is-taken-for-a-fork.md) gets 30 s. A stranger can claim any old tip, so it [counts only with a recent block of another branch](long-ruled-out-branch-hides-its-payments.md).

A branch of over 24 blocks is [only read, and not stored](long-ruled-out-branch-hides-its-payments.md).

## Cost

A node stores up to 24 blocks of a branch that it has ruled out, and reads them again after each block of its own. An outbound peer that goes back to an old tip makes it list up to a million confirmed transactions, in a job.
It can have that done again by claiming a lower tip, up to 24 times for each block. Only one such job runs at a time.
