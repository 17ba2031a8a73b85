# parked-remainder-outlives-its-abandonment

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent check of a record against the promises
- **Cases:** `abandoning_just_after_a_conflict_ends_the_remainder_in_a_group`, `a_member_that_was_away_revives_no_part_of_an_abandoned_package`, `lagging_member_revives_no_part_of_an_abandoned_package`
- **Tests:** none

## Known issue

An abandoned payment is broadcast for good, in plain use.

## How it showed

- **Steps, one:** Save a payment P and its child C at a gateway. A block spends C's fee coin. Call `abandonpackage` for C as soon as the `conflicted` event comes. It succeeds. Restart every node.
- **Steps, two:** Cut one member off. Abandon C, which gets -20 with `committed`. A block spends C's fee coin. The member hears of that block before it hears its leader.
- **Expected:** Nothing is saved or offered. That is so if the call comes a second after the event, or if the member hears its leader first.
- **Got:** P is saved at every member, and reaches the builder after every pool was emptied. The first case is a race. It hit 268 of 1,280 payments.

## Cause

Each member parks its own remainder, for the leader to adopt later (`crates/saved/src/survivors.rs:35`). An abandonment ends only the remainders that are committed (`crates/saved/src/calls/survey.rs:161`). The adoption looks only for abandonments of the remainder's own txids (`survey.rs:55`), and C is not one of them. It never asks whether the whole record has ended. Lines are those of 5c6418f6.
