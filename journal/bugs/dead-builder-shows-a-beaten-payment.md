# dead-builder-shows-a-beaten-payment

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `a_dead_builder_shows_no_beaten_payment_for_a_rung`, `a_dead_builder_leaves_no_child_out_of_a_quote`
- **Tests:** `the_builders_that_are_left_decide_which_rival_is_shown`

## How it showed

With one of two builders dead, a full relay's histories kept a payment that a ladder had outbid, and lacked the rung that the builder held. Its quotes also left out a stranger's child.

## Cause

[The relay went by](../full-relays.md) more than half of all builders, and so many could not answer.

## Fix

A record counts as held if most of the builders that have answered hold it. If half or more of those refuse it, readers are shown a rival that is not so disputed. It still counts in quotes until most builders refuse it.

## Cost

If the quickest builder refuses a payment, its earlier rival can be shown until the others answer. [What a builder said before it died](dead-builders-last-answer-still-counts.md) went on counting.
