# local-pin-silences-a-builders-own-package

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_builders_own_package_goes_to_the_others_past_a_local_pin`
- **Tests:** none

## Known issue

With ten or more builders, a rival at one builder keeps that builder's own package from all the others. Use a relay.

## How it showed

With ten or more builders, a wallet that uses a builder has a saved package. A stranger leaves a rival at that builder alone, and keeps it from the others with an equal spend of its own second coin. For 40 s all nine other builders would have taken the package, and none was offered it. The status went on listing ten refusals, of which nine were no longer true. The package stays out until the rival goes, so it can miss its deadline. With nine builders it arrives at once. It breaks promises 4 and 6, and "offered until it confirms".

## Cause

`is_outbid_here`, delivery/src/sender/steps.rs, assumes that gossip shows the rival to the other builders. It drops hints, rounds and retries (retries.rs). Skip only the builders whose last refusal names a rival that is still in the way, and always heed a hint. Proven by the control. f7429a71 passes.

## Left to try

No cure has been built. The idea under Cause is untried.
