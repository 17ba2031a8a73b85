# lagging-leader-fires-before-the-accusation

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of old disks in a group with a member down
- **Cases:** `member_that_was_down_fires_no_revoked_state_from_old_disks`
- **Tests:** none

## Known issue

If every member's data directory is put back, and one member had missed the latest state, that one can fire a revoked state before the others notice the loss. Run `--doubt` on the members before you start them on old directories.

## How it showed

One member was down while state 2 was acknowledged. All three directories were put back from before that, with the keys' files left, and started after state 1's lock. The member that had been down won the election, and the builder got state 1. The other two reported the loss 70 and 100 ms after that election. It is a race, which showed in three of the seven runs that this member led. With no member down it also showed once in three runs, when all were killed right after the acknowledgement, and one witness was still behind.

The manual says that a node holds each close that was there at a loss.

## Cause

By the code: a member judges by its witness only once it has caught up. Until then `node/src/group/mod.rs` says that it has unlogged records only in a new log. In an old one the leader finds its log complete, and the same members confirm its lead for the firing.
