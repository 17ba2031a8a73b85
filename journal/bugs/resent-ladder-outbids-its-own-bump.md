# resent-ladder-outbids-its-own-bump

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_resent_ladder_does_not_outbid_the_package_that_superseded_it`
- **Tests:** none

## Known issue

A superseded ladder that is sent again outbids the package that superseded it.

## How it showed

A ladder of 1,000 and 900,000 sat is superseded by its wallet's package of 3,000 sat. The same `submitladder` is sent again. It succeeds, the builder holds the rung of 900,000 sat at once, and the acknowledged bump is `waiting`. It takes one bump, and no fault. It happens at a lone node, and was seen once at a gateway. If the bump is a ladder, nothing climbs. It breaks "a repeat does no harm" and "a beaten transaction is never offered again". The page repeat-revives-a-superseded-ladder rejects just this outcome.

## Cause

saved/src/calls/draft.rs picks the rung first, and takes the wallet's own package for a rival to outbid. The next check then tests that dearer rung, which passes. The cause is read, and the control isolates it. Refuse the repeat of a superseded ladder, or leave it ended, while any wanted record of its owner double-spends it. In f7429a71 the repeat pays that rung even when the bump is a ladder.

## Left to try

No cure has been built. The idea under Cause is untried.
