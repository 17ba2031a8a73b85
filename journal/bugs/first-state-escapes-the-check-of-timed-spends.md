# first-state-escapes-the-check-of-timed-spends

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_second_timed_spend_is_refused_however_early_the_first_was_armed`
- **Tests:** `a_timed_close_from_before_its_funding_existed_stops_a_second`

## How it showed

A channel's first state is armed as a timed close before its funding is sent, as Lightning signs them. The funding confirms, so the close waits only for its lock. A second timed close of the same coin, with no slot, is accepted, and the old state confirms. It breaks "an arming that waits only for its locks is refused if another such spends one of its coins" (spec 5), which is there to stop just that.

## Cause

`watch/claims.rs` went by the parents that were missing at the arming, and not by those that are missing now. f7429a71 has no such check.

## Fix

An armed record counts as timed once the parents that it awaited are pooled or confirmed.

## Cost

None. Two states that are both armed before their funding exists still need a slot, since nothing tells them from two justices.
