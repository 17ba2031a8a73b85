# many-firings-stop-all-commits

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang
- **Found by:** the independent test of groups
- **Cases:** `group_commits_while_many_armed_ladders_fire`
- **Tests:** `a_group_commits_while_it_adopts_more_firings_than_its_links_carry_in_a_second`

## How it showed

- **Steps:** Arm 15,000 justice ladders. Limit each link between members to 100 Mbit/s with `tc`. Confirm the cheats in one block. Keep submitting packages.
- **Expected:** A delay of seconds. The records are 38 MB, which takes 3 s.
- **Got:** No submission succeeded for 55 s, and 57 s in a second run. Each follower sent the leader about 700 MB. A justice that was outbid meanwhile took 7.4 s to climb, against 1.1 s at 1 Gbit/s. At 50 Mbit/s the stall was 81 s. With 5,000 ladders at 20 Mbit/s it was 40 s, the term rose by six, and one member was still behind after 90 s. The same 5,000 by `submitladder` took 6 s, with no gap over 0.3 s.

## Cause

Each member sends the leader its parked records, 128 or 1 MiB every 10 ms, and all of them again after 250 ms (`crates/saved/src/calls/member/parking.rs:34-38`, `:178`). It does not wait for them to arrive. The copies queue on the log's own link, up to 128 MiB (`crates/node/src/group/channel.rs:13`). The follower's acknowledgements wait behind them, so commits slow down, and so the records stay parked and are sent again. Lines are those of 5c6418f6.

## Fix

A member may have only a window of notes on their way to the leader, whatever they ask for: adoptions, climbs, ancestors or its own rows. The leader's notes to itself count too, since their entries fill the links in the other direction. A note has about 32 KiB in place of 1 MiB, and climbs go first. [The design](../notes-and-restraint.md#notes) has the options.

## Cost

Adoption now starts at 64 KiB a round trip, and doubles until the links begin to queue. By reasoning, members that are 100 ms apart lose about a second before they are at full speed. That was not measured. No format or message has changed.

With 5,000 ladders at 20 Mbit/s, the longest wait for a commit was 0.5 s in one run of a debug build. It had been 40 s.
