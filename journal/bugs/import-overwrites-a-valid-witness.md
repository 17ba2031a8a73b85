# import-overwrites-a-valid-witness

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_newer_import_does_not_put_a_forged_witness_in_the_place_of_a_valid_one`

## How it showed

A node was given a later copy of a package that it had saved, with a bad signature. After its next start the package stayed out of the pool for good. A model review suspected it from the code.

## Cause

The later of two copies was kept whole, although a txid covers no witness and an import's witnesses are not verified.

## Fix

The merged record keeps each witness that the node knows to be valid.

## Cost

A lighter witness no longer reaches a node's record by an import. The wallet's own repeat still brings it.
