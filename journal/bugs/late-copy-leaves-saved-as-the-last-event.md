# late-copy-leaves-saved-as-the-last-event

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the check of recorded histories, seed 65004
- **Cases:** none
- **Tests:** `a_late_copy_of_an_ended_package_is_no_news_of_its_remainder`

## How it showed

After a partition, a leader's stream and its gateway's ended with `saved` for two remainders that were conflicted.

## Cause

A member came back with a parked copy of a package that had been superseded. The leader parked that copy's remainders and told of them. Its next review found them in the log, and dropped them before they were judged.

## Fix

A remainder of a group's call is not parked if the log has it already.

## Cost

One more look at the catalog for each parked remainder.
