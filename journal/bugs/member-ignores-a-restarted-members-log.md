# member-ignores-a-restarted-members-log

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `member_that_hears_a_longer_log_shows_no_rung_of_an_ended_ladder`
- **Tests:** `a_member_leaves_the_group_s_records_to_a_restarted_one_that_has_applied_more`, `a_member_leaves_nothing_to_a_restarted_one_that_cannot_act`, `member_that_hears_a_longer_log_shows_no_rung_of_an_ended_ladder`

## How it showed

A follower was down while a package of 1,500 sat replaced a ladder. The leader died, and both followers were started, so the group had no leader. The one that was behind listed the other as linked and with more applied. Near the deadline it showed the top rung of 1,024,000 sat all the same.

## Cause

A member left the group's records only to one whose merit was `Fit`. One that has restarted is `Unable` until it meets a leader, although it meets deadlines after 2 s. So is one whose log takes no writes.

## Fix

Whether a member acts is told apart from whether it could lead. One that cannot lead, but is ready, hears the builders and can read its records, says so to each member that has no leader. That one leaves the shared records to it if it has applied more, and at least all that this one's log holds. The word lasts half a second, and ends with the link.

A new field or kind of message would make a member of 5c6418f6 close the link, in the middle of an election. So the word is an empty note, which by reading such a member ignores unless it leads. Yielding by the old report alone was rejected: a deadline could be left to a member that is not ready.

## Cost

Two bytes with each greeting while there is no leader. A member still acts by itself if it holds entries beyond what the other has applied, or if the other is of 5c6418f6.
