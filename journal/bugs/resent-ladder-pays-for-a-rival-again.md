# resent-ladder-pays-for-a-rival-again

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `one_ladder_pays_for_a_rival_although_the_other_is_sent_again`
- **Tests:** none

## Known issue

In a group, a ladder that is sent again can pay for a rival that another ladder is about to pay for.

## How it showed

Two ladders of a group pay for one parent, and a rival replaces it. One is picked to pay, and its climb waits up to 600 ms for a slow follower. If the wallet sends the other ladder again meanwhile, as it may on `displaced`, that one pays at once, and the first still climbs. Both paid 256,000 sat for one rival of 50,000. A random history showed it too, with no paused member. It breaks the promise on climbing, "If that is in the way of several ladders, only one pays", and the promise on repeats.

## Cause

A call ignores the payer (`payments: None`, saved/src/calls/draft.rs), and `propose_climbs` logs the granted climb without asking whether its rivals have gone since (saved/src/calls/member/climbing.rs). That is by reading. One cure: when a call replaces rivals (saved/src/calls/apply.rs), drop the wishes that were granted for them. Or let a repeat succeed as `waiting` while another ladder pays. In f7429a71 both paid even without the repeat.

## Left to try

No cure has been built. The idea under Cause is untried.
