# paused-leader-denies-an-acknowledged-package

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of groups
- **Cases:** `deposed_leader_denies_no_acknowledged_package`
- **Tests:** `a_leader_that_wakes_confirms_no_read_by_an_acknowledgement_from_before_its_pause`

## How it showed

- **Steps:** Pause the leader. Its successor acknowledges a package. Only then ask the old leader for its status, and let that run again.
- **Expected:** `pooled`, or -28.
- **Got:** -5, "no saved package holds this transaction", after 12 pauses of 39.

## Cause

A mismatch with the Raft library, which asks for "a unique id as request_ctx" (`raft` 0.7.0, `read_only.rs`). A member asks again after 60 ms with the same bytes (`crates/group/src/reads.rs:33-38`). So the leader's socket holds the follower's second question, and behind it the acknowledgement of the first. The woken leader queues the wallet's read, and then that question. The old acknowledgement confirms the question, and Raft releases every read before it too. Lines are those of 5c6418f6.

## Fix

Every question for a read index ends with a counter, so no two of a run are alike. The run's random number already set runs and members apart. An acknowledgement can now confirm only the question that caused it, and those that came before.

Refusals, listings, backups and reads of the pool wait for the same tokens, so they are cured too. The test pauses the leader at each of 30 moments of a distant follower's read.

## Cost

One to three bytes in a question. Only the member that asks reads them, so the protocol is unchanged.
