# blocked-side-member-stops-a-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of f7429a71 against its promises
- **Cases:** `a_pinned_side_member_does_not_stop_a_ladders_climb`, `a_locked_side_member_does_not_stop_a_ladders_climb`, `a_pinned_side_member_hides_no_rival_that_only_the_builder_has`
- **Tests:** `a_side_member_that_no_rung_can_free_stops_neither_the_call_nor_a_climb`, `a_blocked_side_member_does_not_hide_the_price_of_the_rungs_own_rival`

## How it showed

A side member is pinned beyond the top rung, and a rival of 2,000 sat then takes the anchor. After 12 s the builder had no rung, although it would take the one of 4,000. Blocks did not raise the ladder either. A side member that waits for a relative lock did the same.

## Cause

A refusal of any member made every rung unacceptable. That passed for a replaced parent or a lock, and blocks cost those nothing.

## Fix

If the whole package is refused, a rung is [tried with its ancestors alone](../one-rule-for-ladders.md). A call succeeds too while only side members lack fee, unless one of them bumps a saved record.

That left the bug where only a builder has the rivals, since its one price was for the whole package. A builder already tries such a package piece by piece. It now answers with the refusal of the rung's piece, if that asks for less.

## Cost

Each rung of such a ladder takes two dry runs. If a rung could outbid both rivals, it may take two climbs to.
