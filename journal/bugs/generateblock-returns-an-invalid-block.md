# generateblock-returns-an-invalid-block

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `generateblock_refuses_an_invalid_block_that_it_does_not_submit`
- **Tests:** `a_block_that_is_only_to_be_returned_is_validated_too`

## How it showed

`generateblock` with `submit=false` returned a block that spends one coin twice, and no error. The reorganization attack checks templates
with that call, so its check had never been able to fail.

## Cause

Blocks were validated only when the chain connected them.

## Fix

The job that assembles such a block also runs the chain's validator on it. If the tip moves meanwhile, the order starts again.

## Cost

The call takes as long as validating the block. It can no longer be used to make an invalid block.
