# large-ladder-stops-a-group

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang
- **Found by:** the independent test of groups
- **Cases:** `group_commits_after_one_large_ladder`
- **Tests:** `a_ladder_that_fills_the_links_for_seconds_is_acknowledged_and_deposes_nobody`, `a_member_is_refilled_with_a_ladder_that_fills_its_link_for_nine_seconds`

## How it showed

Three members had links of 20 Mbit/s. After one ladder of 5.8 MB, every call got -20 for as long as it was watched: 60 s, and 26 terms. The bytes need 2.3 s. An `armladder` of that size could not be saved. At 8 Mbit/s, an emptied member was not refilled after 12 snapshots. 5c6418f6 has it too.

## Cause

Heartbeats wait behind the entry, so the followers deposed their leader. All had parked the ladder by then, and sent it to each new leader, which fell in turn. A call also waited only a second for its commit, and a refill five seconds for a piece, whatever their sizes.

## Fix

Messages go in parts of 16 KiB, and each part shows that its sender is alive. So does a follower's greeting, while it has no heartbeat to answer. That only holds Raft's timers back, and no commit or read relies on those. A call waits for its commit as much longer as its entry takes at 4 Mbit/s, and a refill as its longest piece takes at 1 Mbit/s.

Letting heartbeats overtake would have changed the wire, and they would still wait in the socket's buffer.

## Cost

Later calls still wait for the large entry's bytes. By reasoning, a leader that its followers cannot hear, but that hears them, steps down up to half a second later. They elect another as soon as before.
