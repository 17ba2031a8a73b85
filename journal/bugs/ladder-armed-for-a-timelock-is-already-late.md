# ladder-armed-for-a-timelock-is-already-late

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of validity and policy
- **Cases:** `a_ladder_that_is_armed_for_its_timelock_does_not_start_on_top`
- **Tests:** `a_ladder_that_waits_for_its_lock_counts_from_the_end_of_that`, `a_lock_that_had_ended_gives_a_late_justice_no_more_time`, `a_ladder_that_is_armed_for_its_timelock_does_not_start_on_top`

## How it showed

A ladder was armed with 30 blocks, two blocks before its lock ended, under a parent that was 51 deep. It fired on its top rung, and paid 128,000 sat where 1,000 would do.

## Cause

With no missing parent, the count began at the youngest parent, however old that was. Locks played no part.

## Fix

`count_start` chooses where the count begins. If no parent was missing and a lock had yet to end, that is the end of the lock. A missing parent's count stands, as promised, unless it would run out before the lock does. This covers absolute and relative locks, by height or by time.

Always counting from the lock was rejected. Many wallets set a lock time of the present height, and a justice that is armed late would then get more time than it has.

## Cost

A binary search over past heights when a locked ladder fires, which was not measured. A ladder with no lock that is armed after its deadline still starts on its top rung.
