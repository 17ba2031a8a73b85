# builders-refuse-what-a-wallets-node-takes

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_peer_s_package_gets_a_wallet_s_verdict_however_much_it_touches`

## How it showed

A builder could refuse for its fee a package that the wallet's own node had accepted, if its conflicts or parents lay in dozens of full clusters.

## Cause

Two limits bounded the work of a peer's package, and not a wallet's: lighter witnesses were not tried among over 2,000 pooled transactions, and what the conflicts left got 150,000 operations of linearizing.

## Fix

Both are gone. The specification's own limits bound the work, and the intake's meter charges for it. Judging in slices was not needed, since the limits [had saved little](../intake.md).

## Cost

COSTS
