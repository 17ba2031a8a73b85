# next-block-cancels-a-groups-expiries

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `group_ends_buried_records_although_another_block_comes`
- **Tests:** `a_buried_record_ends_although_the_builders_tips_were_unknown_for_a_moment`

## Conditions

It takes no fault. The builders' heartbeats need only name the new block before its header reaches the leader, as they do when gossip takes several hops. Of 2,000 confirmed payments, 1,936 were still saved eight blocks later. None is left if the next block comes after the last has ended.

Each entry of the log ends at most 128 records, and one is under way at a time. So by reading, a block of 180,000 payments takes longer than a block interval once a commit takes 43 ms. A status call for one record, or a restart of the leader, should also end it.

## Cause

`agreed_height` in `crates/node/src/builders.rs` leaves out a builder whose tip the node does not know, so it falls to 0 for a moment. `propose_expiry` in `crates/saved/src/calls/member/leading.rs` takes that for a reorganization, and drops every waiting serial. `bury` in `crates/saved/src/schedule.rs` has already taken them off the list of settled records, so nothing finds them again.

## Fix

The leader takes a record off its list only if its own chain no longer buries it. One that lacks only the builders' agreement stays there, and is looked at again after 250 ms.

## Cost

None was measured. While the builders disagree, the leader looks at 128 entries in memory four times a second.
