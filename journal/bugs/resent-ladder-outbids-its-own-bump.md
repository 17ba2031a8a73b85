# resent-ladder-outbids-its-own-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_resent_ladder_does_not_outbid_the_package_that_superseded_it`
- **Tests:** `a_superseded_ladder_that_is_sent_again_does_not_outbid_its_bump`, `a_repeat_changes_only_what_it_says_anew`

## How it showed

A ladder of 1,000 and 900,000 sat is superseded by its wallet's package of 3,000 sat. The same `submitladder` is sent again. It succeeds, the builder holds the rung of 900,000 sat at once, and the acknowledged bump is `waiting`. It takes one bump, and no fault. It happens at a lone node, and was seen once at a gateway. If the bump is a ladder, nothing climbs. It breaks "a repeat does no harm" and "a beaten transaction is never offered again". The page repeat-revives-a-superseded-ladder rejects just this outcome.

## Cause

The call picked its rung first, and took the wallet's own package for a rival. The guard against reviving a superseded ladder then tested that dearer rung, which passed. The guard also looked only under one coin of the ladder, which a bump need not spend. In f7429a71 the repeat pays that rung even when the bump is a ladder.

## Fix

While a later open record of its owner double-spends it, a superseded ladder [is judged on the rung that it last showed](../wishes.md), before any is picked.

## Cost

Such a call reads its owner's later rivals. To go back to the ladder still takes an abandonment of the bump.
