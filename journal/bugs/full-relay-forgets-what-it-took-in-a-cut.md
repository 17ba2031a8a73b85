# full-relay-forgets-what-it-took-in-a-cut

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_rescue_that_a_full_relay_took_in_a_cut_is_sent_at_the_heal`
- **Tests:** none

## Known issue

What a full relay acknowledged during a cut of over 12 s can reach the builders minutes after the heal.

## How it showed

A relay whose pool is full acknowledges one rescue that beats the going price, during a cut of 15 s. It also has 40,000 better `waiting` records, which the builder already holds. A minute after the heal the builder, which is idle and has room, still lacks the rescue. After a cut of 5 s, or without the other records, it has it within 10 s. The rescue is as late if the relay is killed between its reply and the sending, and restarts at once. With 3,000 payments a second and a cut of 20 s, 13,937 of 75,000 acknowledged payments were at none of three builders after the heal. They came at 130 a second, and 7,951 were missing a minute later. A relay with room delivered all 75,000 within 5 s. It breaks the promises on the ten seconds, waiting records and delivery.

## Cause

By reading, and the controls fit. saved/src/cache.rs take a new record that is outranked from the courier 12 s after its call (`STAY`, saved/src/rotation.rs), although no builder has answered. Only saved/src/rechecker.rs brings it back, at 256 records a second, and a payment under the floor only in one lap of eight. Nothing reacts to links that return, and after a start no record is new. Keep the slots of records that left unanswered, and offer them first when a builder is heard again. At a start, offer the latest records first. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
