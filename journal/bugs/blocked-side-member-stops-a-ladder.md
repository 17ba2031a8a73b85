# blocked-side-member-stops-a-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of f7429a71 against its promises
- **Cases:** `a_pinned_side_member_does_not_stop_a_ladders_climb`, `a_locked_side_member_does_not_stop_a_ladders_climb`
- **Tests:** `a_side_member_that_no_rung_can_free_stops_neither_the_call_nor_a_climb`

## How it showed

A side member is pinned beyond the top rung, and a rival of 2,000 sat then takes the anchor. After 12 s the builder had no rung, although it would take the one of 4,000. Blocks did not raise the ladder either. A side member that waits for a relative lock did the same.

## Cause

A refusal of any member made every rung unacceptable. That passed for a replaced parent or a lock, and blocks cost those nothing.

## Fix

If the whole package is refused, a rung is [tried with its ancestors alone](../one-rule-for-ladders.md). A call succeeds too while only side members lack fee, unless one of them bumps a saved record.

## Cost

Each rung of such a ladder takes two dry runs.
