# stranger-rewrites-a-blocks-signer

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `stranger_rewrites_who_signed_a_block`
- **Tests:** `a_block_keeps_the_signature_that_was_checked`

## How it showed

A relay saved, and served on, a real block whose outline named builder 65535 with a signature of zeros.

## Cause

An outline was compared with the checked header only by its hash, which covers neither the signer nor the signature.

## Fix

The outline is given the header that was checked. Its sender is not blamed: a second builder can sign the same block, so honest peers may differ.

## Cost

None.
