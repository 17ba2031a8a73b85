# follower-pays-a-ladder-that-its-log-has-ended

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `follower_shows_no_rung_of_a_ladder_that_its_log_has_ended`
- **Tests:** `a_follower_shows_no_top_rung_of_a_ladder_that_the_log_has_just_ended`, `a_groups_deadline_goes_by_the_builders_height_while_no_block_arrives`

## How it showed

A bump of 1,500 sat ends a ladder that is one block short of its top, and is acknowledged. That block follows at once. The builder gets the top rung, of 1,024,000 sat.

## Cause

Near its deadline a ladder asked nobody. A follower had the block before it heard of the commit.

## Fix

A follower that has a leader asks for the top rung as for any other. It shows that by itself if the log has neither granted it nor ended the ladder within 2 s.

By reading, a follower can still fire an armed record in that window. Firing waits for no leader.

## Cost

By reasoning, if only a follower can reach the builders, the top rung leaves a round trip later, and at most 2 s later. The leader and a sole survivor do not wait.
