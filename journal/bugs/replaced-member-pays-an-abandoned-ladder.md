# replaced-member-pays-an-abandoned-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `replaced_member_shows_no_rung_of_an_abandoned_ladder`, `restarted_member_shows_no_rung_of_an_ended_ladder`
- **Tests:** `a_member_that_restarts_shows_no_rung_of_an_ended_ladder`, `a_member_that_replays_the_log_shows_no_rung_of_an_ended_ladder`, `a_member_that_wakes_shows_no_rung_of_an_ended_ladder`, `a_member_that_hears_a_follower_and_not_the_leader_shows_no_rung_of_an_ended_ladder`, `a_member_that_starts_alone_sends_a_parked_call_at_once_and_then_meets_its_deadlines`

## How it showed

- **Steps, one:** Submit a ladder, and 800 kB of other packages. Abandon the ladder. The answer is success. Make blocks until its deadline is near. Empty a follower's disk, and start it.
- **Steps, two:** Submit a ladder. Stop a follower. Replace the ladder by a package of 1,500 sat. The answer is success. Make the same blocks, and start the follower.
- **Expected:** The builder keeps 1,000 sat, or 1,500.
- **Got:** It holds the top rung of 1,024,000 sat, which nobody had seen. The ladder's status is -5. An old copy of the member's disk did the same (1 of 1), and so did a pause of 3 s (3 of 3).

## Cause

A member offers records as soon as it has the chain's tip (`crates/saved/src/schedule.rs:58`). It does not wait until it has caught up with the log. A ladder near or past its deadline asks nobody (`crates/saved/src/reconciler/mod.rs:490`). The tip comes about 10 ms after a start, and the log up to 100 ms later. An empty member replays the log, and reconciles the ladder between the entry that saves it and the one that ends it. Lines are those of 5c6418f6.

## Fix

A member shows nothing from its records until a leader has confirmed that it has every commit, or it has reason to think that it is alone. A pause counts as a start. So does losing the leader, or being unable to write or apply, for as long as the member hears another that knows better and is fit to act. [The design](../notes-and-restraint.md#restraint) has the rule and the options.

The gate is in the one function that offers a record, so it also holds for a status, which used to make a ladder climb. The courier's early slices and the firing of armed rows ask the same question.

A member that hears no other still pays for an ended ladder, as the specification says. So can one that is behind and has parked that ladder's call itself.

## Cost

A member that starts or wakes alone offers its old records 2 s later. New rescues are still sent at once. After a stall of 300 ms or an election, a member offers nothing for a round trip or two. Meanwhile a record that is not in its pool is `waiting`. These times are by design, and were not measured.
