# abandoned-bump-takes-a-live-records-parent

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of saved records
- **Cases:** `abandoned_bump_takes_the_parent_of_a_live_record`
- **Tests:** none

## Known issue

A parent that nobody abandoned is never offered again.

## How it showed

- **Steps:** Save [P, C1]. Save [P, C2], with another fee coin, so both stay. Abandon C2. The first record goes on, and offers P after a restart. A block spends C1's fee coin. Restart.
- **Expected:** P goes on as a remainder. Its record was never abandoned. **Got:** No remainder. P is never offered again.

## Cause

`has_moved_on` (`survivors.rs:56`) lets any later record answer for a member, even an abandoned one. Lines are those of 5c6418f6.
