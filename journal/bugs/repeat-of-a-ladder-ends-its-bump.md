# repeat-of-a-ladder-ends-its-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of f7429a71 against its promises
- **Cases:** `a_repeat_of_an_older_ladder_does_not_end_its_bump`, `a_repeat_of_an_older_ladder_does_not_end_its_bump_in_a_group`, `a_superseded_ladder_that_is_sent_again_does_not_end_its_bump`
- **Tests:** `a_ladder_that_is_sent_again_ends_no_later_one`, `a_ladder_that_was_abandoned_is_a_new_wish`, `twins_offer_the_same`, `a_superseded_ladder_that_is_sent_again_does_not_end_its_bump`

## How it showed

A wallet submits a ladder of 1,000 to 4,000 sat, and bumps it with one of 3,000 to 3,000,000 that adds a coin. Both stay, and the bump climbs to 30,000. The wallet then sends the first ladder again. The bump's status becomes -5. At the deadline the builder has 30,000 sat, and after a restart 4,000. A group does the same. 5c6418f6 refused that repeat, so this came from letting a ladder wait behind another.

There was a second form. If the bump has the same coins, it supersedes the old ladder. Sending that again then ended the bump, if its top could outbid the rung that was shown: 8,000 sat at the deadline, in place of 3,000,000.

## Cause

A repeat got a new stamp, and so was later than the bump. Between ladders the later one's top is compared with the earlier one's first rung, so each of two ladders can supersede the other. Only an armed record was spared a repeat.

## Fix

A repeat is no new wish: it ends only records from before its first call. `may_be_meant_for` in `supersede.rs` has that rule for every kind of record, and for calls, imports and salvages alike. A call is marked as a repeat before its relations are found, where it used to be marked after. A copy that was superseded counts too, so the old ladder waits behind its bump. Only an abandonment makes the same call a new wish.

A copy in doubt does not count once the call enters a group's log. Its stamp is from a member that may have lacked the record which the call is meant to end. For the same reason the leader marks an adopted call afresh.

To let only a call that waits end nothing would have cured the first form, and neither the second nor [the fired justice](repeat-of-a-payment-ends-a-fired-justice.md).

## Cost

One more look in the index for each call. A wallet that wants its old ladder back must abandon the bump. A node that has [forgotten](../../docs/spec.md#quotas-and-damage) a superseded record takes it for a new call.
