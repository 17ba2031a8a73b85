# next-block-cancels-a-groups-expiries

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `group_ends_buried_records_although_another_block_comes`
- **Tests:** none

## Known issue

If a block comes while a group is still ending the records that the last one buried, the rest stay in memory and on disk until another member leads.

## Conditions

It takes no fault. The builders' heartbeats need only name the new block before its header reaches the leader, as they do when gossip takes several hops. Of 2,000 confirmed payments, 1,936 were still saved eight blocks later. None is left if the next block comes after the last has ended.

Each entry of the log ends at most 128 records, and one is under way at a time. So by reading, a block of 180,000 payments takes longer than a block interval once a commit takes 43 ms. A status call for one record, or a restart of the leader, should also end it.

## Cause

`agreed_height` in `crates/node/src/builders.rs` leaves out a builder whose tip the node does not know, so it falls to 0 for a moment. `propose_expiry` in `crates/saved/src/calls/member/leading.rs` takes that for a reorganization, and drops every waiting serial. `bury` in `crates/saved/src/schedule.rs` has already taken them off the list of settled records, so nothing finds them again.
