# parked-remainder-outlives-its-abandonment

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent check of a record against the promises
- **Cases:** `abandoning_just_after_a_conflict_ends_the_remainder_in_a_group`, `a_member_that_was_away_revives_no_part_of_an_abandoned_package`, `lagging_member_revives_no_part_of_an_abandoned_package`
- **Tests:** `a_remainder_is_not_adopted_once_its_abandoned_record_is_forgotten`, `a_parked_remainder_ends_with_its_record_in_any_order`, `a_group_logs_the_remainder_before_it_buries_the_record`

## How it showed

- **Steps, one:** Save a payment P and its child C at a gateway. A block spends C's fee coin. Call `abandonpackage` for C as soon as the `conflicted` event comes. It succeeds. Restart every node.
- **Steps, two:** Cut one member off. Abandon C, which gets -20 with `committed`. A block spends C's fee coin. The member hears of that block before it hears its leader.
- **Expected:** Nothing is saved or offered. That is so if the call comes a second after the event, or if the member hears its leader first.
- **Got:** P is saved at every member, and reaches the builder after every pool was emptied. The first case is a race. It hit 268 of 1,280 payments.

## Cause

Each member parks its own remainder, for the leader to adopt. An abandonment ended only the remainders that were in the log. The adoption looked only for abandonments of the remainder's own txids, and C is not one of them.

## Fix

A remainder names its record. The leader adopts it only while that record is wanted in the log, and judges the adoption and any ending of the record in turn. A member drops a parked remainder when it applies the abandonment, or finds the record gone.

Looking only for an abandoned record would not do: after 144 blocks that has been forgotten, and a member may be away for longer. So a group buries no record while a remainder of it is parked, and a missing record means one that a call has ended.

## Cost

Ten more bytes in each such remainder, which earlier releases cannot read. The remainders of one record are logged one after another.
