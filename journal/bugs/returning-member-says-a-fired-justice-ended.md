# returning-member-says-a-fired-justice-ended

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_returning_member_tells_no_end_of_a_fired_justice`
- **Tests:** `the_end_of_a_second_arming_is_not_told_of_a_conflicted_record`, `a_returning_member_tells_no_end_of_a_justice_that_the_log_keeps`

## How it showed

A follower was cut off while a justice fired and its wallet called `abandonarmed`, which leaves what has fired. On its return the follower told `saved` and then `ended`, and its status was `pooled`.

Two records of runs under faults had `ended` for a package that was `conflicted`. One followed a second arming and `abandonarmed`, and the test has those steps, which need no fault. The other's record is gone.

## Cause

The end of an armed row was told unless this member had marked the row as fired. A member that was away has the log's record and no mark. Nor has a second arming that is still asleep.

## Fix

The end of a row is told only if its package does not go on as an ordinary record (`crates/saved/src/watch/ended.rs`). The mark now only spares a second event for a record that has told its own end.

A test written afterwards found a third way. A member that is away fires a second arming, and parks its own copy beside the log's record. The end of that copy is no longer told while the log's goes on.

## Cost

By reasoning, one look-up in memory for each transaction of a row that ends.
