# returning-member-pays-an-ended-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `member_that_was_cut_off_from_all_shows_no_rung_of_an_ended_ladder`
- **Tests:** `a_member_whose_outage_ends_shows_no_rung_of_an_ended_ladder`, `a_sole_survivor_climbs_although_blocks_keep_coming`

## How it showed

A member whose network comes back after an outage can broadcast the top rung of a ladder that was ended meanwhile.

A follower loses all its links for 4 s. A package of 1,500 sat replaces a ladder, and four blocks bring that ladder's deadline near. The links come back, and the builder then holds the top rung of 1,024,000 sat. It keeps 1,500 sat if the member had seen the package.

That happened in 7 tries of 8 with all links back at the same instant. The case gives the builder's link a lead of 0.1 s. It is [replaced-member-pays-an-abandoned-ladder](replaced-member-pays-an-abandoned-ladder.md) with an outage in place of a start or a pause, and 5c6418f6 does the same. This member is no sole survivor: it hears its group within 40 ms of the links' return.

## Cause

Only a start or a stall begins the wait of 2 s in `crates/group/src/member/doubting.rs`. A member that has heard nobody at all has `Restraint::None`. So it acts on the first blocks that come, while its links to the group, which were closed after 2 s, are still being dialled (`crates/node/src/group/links.rs`).

## Fix

The end of an outage counts as a start. A member that has lost its group waits 2 s again when a heartbeat or a block comes after 4 s with neither. A shorter outage can fall between two heartbeats, so it also waits 0.5 s after any block. A block begins no such wait within 0.5 s of the last one's end, so a row of blocks cannot hold a sole survivor back. [Heartbeats needed that wait too](heartbeat-makes-a-returning-member-pay.md).

A wait of 2 s after every block was rejected, as too dear for a survivor that has heard the builders throughout.

A member that hears the builders for longer than those waits, and not its group, still pays. It cannot tell itself from a sole survivor.

## Cost

A member without a leader acts on a block 0.5 s later, or 2 s after a silence. A new rescue is still sent at once. These times are by design, and were not measured.
