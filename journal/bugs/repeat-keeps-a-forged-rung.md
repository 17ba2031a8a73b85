# repeat-keeps-a-forged-rung

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_wallets_repeat_mends_the_witnesses_of_an_imported_ladder`, `a_rung_that_nobody_could_verify_is_verified_after_a_reorganization`

## How it showed

A ladder was imported with a bad signature, as from a damaged backup of an older format. Its wallet submitted the sound ladder again, and was told `success`. When the ladder came to that rung it stayed `waiting`, and nothing was sent.

## Cause

A repeat kept the bytes of the record that it repeated, since those of a call are not all vetted again. And the choice of a rung never looked at signatures, so a forged one counted as acceptable.

## Fix

A repeat of a record that this node has not verified puts in each witness that it proves valid. To take all of the call's bytes would have let a repeat spoil a sound record. Dry runs of such a record now heed signatures, so its ladder skips a forged rung.

## Cost

Each look at an imported ladder checks its cheap witnesses again.
