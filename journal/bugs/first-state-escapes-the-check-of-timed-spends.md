# first-state-escapes-the-check-of-timed-spends

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_second_timed_spend_is_refused_however_early_the_first_was_armed`
- **Tests:** none

## Known issue

A timed close that was armed before its funding existed does not stop a second one without a slot. Use slots.

## How it showed

A channel's first state is armed as a timed close before its funding is sent, as Lightning signs them. The funding confirms, so the close waits only for its lock. A second timed close of the same coin, with no slot, is accepted, and the old state confirms. It breaks "an arming that waits only for its locks is refused if another such spends one of its coins" (spec 5), which is there to stop just that.

## Cause

`saved/src/watch/claims.rs` and `:123` go by the parents that were missing at the arming, and not by those that are missing now. Proven by the control. Ask for the present ones. f7429a71 has no such check.

## Left to try

No cure has been built. The idea under Cause is untried.
