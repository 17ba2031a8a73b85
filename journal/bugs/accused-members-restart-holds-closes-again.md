# accused-members-restart-holds-closes-again

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of the manual's recovery of a group, with a restart
- **Cases:** `restart_of_a_member_holds_no_close_that_was_armed_since_the_loss`
- **Tests:** none

## Known issue

If a member restarts between its group's loss and its `markcomplete`, the closes that wallets have armed again are held once more. `ferro status` says so.

## How it showed

A group was emptied and restored, and the wallet armed its latest state again, so nothing was held. One member was stopped and started, and `markcomplete` was called on all. The close stayed held past its lock. The manual says that a close is held until its wallet arms it again. A lone node fires it in the same steps. But an incomplete one that was killed 20 times during its starts held it again too, in one run.

## Cause

By the code: the witness keeps only that there was an accusation (`node/src/group/accusation.rs`). So each start makes it anew, and `Saved::accuse` doubts every close up to the present serial.
