# far-branches-pile-up

- **State:** fixed
- **Rank:** 3
- **Kind:** security
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_builder_that_signs_one_far_branch_after_another_leaves_a_bounded_list`

## How it showed

A builder showed one short branch after another, each from an old block. Every one that the node [read](long-ruled-out-branch-hides-its-payments.md) stayed on a list, and the main loop went through that list
several times for each block message.

## Cause

The list says how far each branch has been read, so that none is read twice. Nothing was ever taken off it.

## Fix

It keeps the last 32 branches.

## Cost

A peer that goes round more than 32 signed branches can have them read again. It has to serve them each time.
