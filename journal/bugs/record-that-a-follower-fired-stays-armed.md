# record-that-a-follower-fired-stays-armed

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of groups under faults
- **Cases:** `record_that_a_follower_fired_is_no_longer_armed`
- **Tests:** none

## Known issue

If a cheat is in a follower's pool but not in the leader's, its justice is listed as armed after it has fired, and `abandonarmed` announces its end while the group goes on offering it.

## Conditions

The members' pools differ, and the cheat and its justice pay too little for the leader's. The builder gets the justice, and the gateway's status is `waiting`. `listarmed` still lists it. `abandonarmed` succeeds, and `/events` tells `ended` with the reason `abandoned`, but the status stays `waiting`. A group should answer as one node would.

## Cause

Each member marks only the rows that it has fired itself (`check` in `crates/saved/src/watch/waking.rs`). The leader adopts the follower's record, and leaves its own row asleep, since its pool lacks the parent. `listarmed`, the removal in `crates/saved/src/watch/draft.rs` and the event in `crates/saved/src/watch/entry.rs` all go by that mark.
