# member-shows-a-dead-rung

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seeds 940004 and 960003 of [the random histories](../runs/histories.md)
- **Tests:** `a_member_without_a_leader_shows_a_rung_that_has_confirmed_above_the_logged_one`

## How it showed

A ladder's rung had confirmed, and its side member had not. A member that had the block, and not yet the log's climbs, said that the ladder was `waiting` on its first rung, for a spent coin.

## Cause

A member shows no rung above the logged one, unless it costs nothing because the network has it. Only a pooled rung counted so.

## Fix

A confirmed rung counts too (`Climb::known`).

## Cost

None.
