# builders-refuse-what-a-wallets-node-takes

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_peer_s_package_gets_a_wallet_s_verdict_however_much_it_touches`

## How it showed

A builder could refuse for its fee a package that the wallet's own node had accepted, if its conflicts or parents lay in dozens of full clusters.

## Cause

Two limits bounded the work of a peer's package, and not a wallet's: lighter witnesses were not tried among over 2,000 pooled transactions, and what the conflicts left got 150,000 operations of linearizing.

## Fix

Both are gone. The specification's own limits bound the work, and the intake's meter charges for it. Judging in slices was not needed, since the limits [had saved little](../intake.md).

## Cost

The costliest refusal that we can build takes 4.2 ms of the main loop, and 8.7 ms with 63 lighter witnesses, where both took about 4 (`cargo bench -p ferro-pool -- costly`, on a busy machine).
The hardest cluster that a search has found takes 70 µs to linearize, so a hundred of those, staged twice, would add 14 ms.
