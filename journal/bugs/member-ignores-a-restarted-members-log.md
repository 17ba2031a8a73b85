# member-ignores-a-restarted-members-log

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `member_that_hears_a_longer_log_shows_no_rung_of_an_ended_ladder`
- **Tests:** none

## Known issue

If two members restart while the third is down, one that is behind pays the top rung of a ladder that the other knows has ended.

## Conditions

A follower is down while a package of 1,500 sat replaces a ladder. The leader dies, and both followers are started, so the group has no leader. The one that is behind lists the other in `getgroupinfo`, as linked and with more applied. Near the deadline it shows the top rung of 1,024,000 sat all the same. The builder keeps 1,500 sat if both had seen the package.

It is a form of [replaced-member-pays-an-abandoned-ladder](replaced-member-pays-an-abandoned-ladder.md) that takes a fault at every member. The member has neither caught up nor any reason to think that it is alone. 5c6418f6 does the same.

## Cause

`is_relieved` in `crates/group/src/member/doubting.rs` yields only to a member whose merit is `Fit`. One that has restarted is `Unable` until it meets a leader (`merit` in `member/leading.rs`), although it meets deadlines itself after 2 s.

## Cure

Have a member report whether it acts on its records, apart from whether it could lead, and yield by that.

That needs a new field or message, which a member of 5c6418f6 cannot read, so it must not be sent to one during an upgrade. Yielding by the present report was rejected by reasoning: it does not say whether a restarted member is ready, so a deadline could be left to one that never climbs.
