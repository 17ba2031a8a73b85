# returning-member-pays-an-ended-ladder

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `member_that_was_cut_off_from_all_shows_no_rung_of_an_ended_ladder`
- **Tests:** none

## Known issue

A member whose network comes back after an outage can broadcast the top rung of a ladder that was ended meanwhile.

## Conditions

A follower loses all its links for 4 s. A package of 1,500 sat replaces a ladder, and four blocks bring that ladder's deadline near. The links come back, and the builder then holds the top rung of 1,024,000 sat. It keeps 1,500 sat if the member had seen the package.

That happened in 7 tries of 8 with all links back at the same instant. The case gives the builder's link a lead of 0.1 s. It is [replaced-member-pays-an-abandoned-ladder](replaced-member-pays-an-abandoned-ladder.md) with an outage in place of a start or a pause, and 5c6418f6 does the same. This member is no sole survivor: it hears its group within 40 ms of the links' return.

## Cause

Only a start or a stall begins the wait of 2 s in `crates/group/src/member/doubting.rs`. A member that has heard nobody at all has `Restraint::None`. So it acts on the first blocks that come, while its links to the group, which were closed after 2 s, are still being dialled (`crates/node/src/group/links.rs`).

## Cure

Count the end of an outage as a start. A member that has lost its group waits once more when it hears the network again after a silence, or finds itself several blocks behind. A sole survivor that has heard the builders throughout need not wait.
