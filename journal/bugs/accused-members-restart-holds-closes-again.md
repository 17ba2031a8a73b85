# accused-members-restart-holds-closes-again

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of the manual's recovery of a group, with a restart
- **Cases:** `restart_of_a_member_holds_no_close_that_was_armed_since_the_loss`
- **Tests:** `a_restart_holds_no_close_that_was_armed_since_the_loss`, `a_second_loss_holds_what_was_armed_since_the_first`

## How it showed

A group was emptied and restored, and the wallet armed its latest state again, so nothing was held. One member was stopped and started, and `markcomplete` was called on all. The close stayed held past its lock. The manual says that a close is held until its wallet arms it again. A lone node fires it in the same steps. But an incomplete one that was killed 20 times during its starts held it again too, in one run.

## Cause

The witness kept only that there was an accusation. So each start made it anew, and doubted every close up to the present serial.

## Fix

Once the log holds the closes, the witness follows it again, and notes the loss beside its position. A start that finds that position included is incomplete, and holds nothing more. One that does not has met a second loss.

## Cost

A byte in the witness. A restarted member shows its own mark only once it has caught up. No read is sure before that.
