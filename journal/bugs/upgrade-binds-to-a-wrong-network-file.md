# upgrade-binds-to-a-wrong-network-file

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_directory_that_was_bound_by_mistake_opens_if_the_refusal_is_followed`

## How it showed

A directory of 33d1d67 was first started with a wrong `block_vbytes`. Once the network file was put right, every start was refused, with advice to restore the wrong file or to leave the directory, and so its packages, behind.

## Cause

Such a directory does not record its size of block, so [it is bound](directory-of-another-network.md) to the one of its first start. The refusal named no way back.

## Fix

The refusal and the guide say to delete the directory's `network` file, which binds it anew and keeps its chain and packages. The first start cannot be checked, since there is nothing to check it against.

## Cost

None.
