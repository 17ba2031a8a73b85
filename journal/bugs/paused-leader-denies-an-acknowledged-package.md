# paused-leader-denies-an-acknowledged-package

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of groups
- **Cases:** `deposed_leader_denies_no_acknowledged_package`
- **Tests:** none

## Known issue

Reads reuse an id that Raft needs to be unique.

## How it showed

- **Steps:** Pause the leader. Its successor acknowledges a package. Only then ask the old leader for its status, and let that run again.
- **Expected:** `pooled`, or -28.
- **Got:** -5, "no saved package holds this transaction", after 12 pauses of 39.

## Cause

A mismatch with the Raft library, which asks for "a unique id as request_ctx" (`raft` 0.7.0, `read_only.rs`). A member asks again after 60 ms with the same bytes (`crates/group/src/reads.rs:33-38`). So the leader's socket holds the follower's second question, and behind it the acknowledgement of the first. The woken leader queues the wallet's read, and then that question. The old acknowledgement confirms the question, and Raft releases every read before it too. Lines are those of 5c6418f6.
