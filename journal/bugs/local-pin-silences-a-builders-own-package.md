# local-pin-silences-a-builders-own-package

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_builders_own_package_goes_to_the_others_past_a_local_pin`
- **Tests:** `a_rival_in_a_builder_s_own_pool_keeps_its_package_from_no_fellow`

## How it showed

With ten or more builders, a wallet that uses a builder has a saved package. A stranger leaves a rival at that builder alone, and keeps it from the others with an equal spend of its own second coin. For 40 s all nine other builders would have taken the package, and none was offered it. The status went on listing ten refusals, of which nine were no longer true. The package stays out until the rival goes, so it can miss its deadline. With nine builders it arrives at once. It breaks promises 4 and 6, and "offered until it confirms".

## Cause

A builder sent nothing while a rival kept the package out of its own pool, on the guess that gossip shows that rival to the others. It dropped hints, rounds and retries alike.

## Fix

Only a fellow's own word spares it an offer. One of many builders leaves a fellow out of a round while that fellow's refusal is under 6 s old, has had no hint, and names only rivals that this builder holds too. Notices, hints and retries are never held back.

A first version trusted such a refusal for a minute. But strangers can push a builder's watches out, and then only a round brings the package back.

## Cost

A builder's beaten package goes to each fellow again every other round, where it was not sent at all. In the unit test that is 80 offers in 20 s among 16 fellows, against 16. Such offers were [two fifths of a builder's traffic](../narrow-builders.md) when a client called every builder and every round had them. That storm has not been measured again.
