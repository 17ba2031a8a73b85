# builder-takes-a-burst-for-a-flood

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** reading the guards against floods
- **Cases:** `full_builder_passes_on_a_wallets_burst`
- **Tests:** `a_verified_fee_of_the_going_price_pays_once_at_a_full_pool`

## How it showed

A wallet's only peer was a full builder, and it gave that 300 packages of 2 kB. After 10 s a second builder, which had room, held about 210.

## Cause

The full builder's pool gained nothing, so each package was unpaid, and beyond 256 KiB they counted as a flood.

## Fix

That of [junked-rescues-never-pass-a-full-builder](junked-rescues-never-pass-a-full-builder.md): a verified fee of the going price is paid. Dropping the guard passed the case too, but lets junk reach every builder.

## Cost

None beyond that fix's.
