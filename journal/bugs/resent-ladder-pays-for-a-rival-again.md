# resent-ladder-pays-for-a-rival-again

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `one_ladder_pays_for_a_rival_although_the_other_is_sent_again`
- **Tests:** `one_ladder_pays_for_a_rival_whichever_call_meets_its_climb`

## How it showed

Two ladders of a group pay for one parent, and a rival replaces it. One is picked to pay, and its climb waits up to 600 ms for a slow follower. If the wallet sends the other ladder again meanwhile, as it may on `displaced`, that one pays at once, and the first still climbs. Both paid 256,000 sat for one rival of 50,000. A random history showed it too, with no paused member. It breaks the promise on climbing, "If that is in the way of several ladders, only one pays", and the promise on repeats.

## Cause

A call ignored the ladder that the leader had picked to pay, and the leader logged that climb without asking whether its rivals had gone since. In f7429a71 both paid even without the repeat.

## Fix

A repeat succeeds as `waiting` while another ladder pays for its rival. A new ladder must be judged at once, so it pays, and the leader then drops the climb that it had granted for that rival.

## Cost

A new ladder that arrives while the other's climb is being committed still pays too. That takes one round trip, where the roll call took up to 600 ms.
