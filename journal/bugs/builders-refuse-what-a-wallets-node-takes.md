# builders-refuse-what-a-wallets-node-takes

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_peer_s_package_gets_a_wallet_s_verdict_however_much_it_touches`

## Known issue

A builder can refuse for its fee a package that the wallet's own node accepted, if its conflicts or parents lie in dozens of full clusters. The refusal shows in `getpackagestatus`. Pay more, or spend coins that are less entangled.

## Cause

Two limits bound the work of a peer's package, which can be sent again for nothing: lighter witnesses are not tried among over 2,000 pooled transactions, and what the conflicts leave gets
150,000 operations of linearizing. A wallet's package has neither.

## Tried

Nothing was built. Giving wallets the same limits would refuse what the specification accepts. Lifting them for peers would let any stranger take tens of milliseconds of a builder's
main loop at a time. The cure is to judge such a package in slices, or in a job.
