# late-close-publishes-a-state-that-its-slot-has-ended

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `a_late_close_does_not_publish_a_state_that_its_slot_has_ended`
- **Tests:** none

## Known issue

An early close that got -20 at a gateway can still be sent after the next state was armed. Never revoke a state that you have submitted.

## How it showed

A gateway's links stall for a second, so its early close of state 1 gets -20. State 2 is armed in the same slot through another gateway, and succeeds. The stalled requests then arrive, and the group saves and sends state 1, which confirms. A wallet that revoked on that success forfeits the channel. It breaks "a call in doubt … is void if a record that the gateway did not know of bears on it" (spec 6), and "a higher one is refused while a record offers that state". On new connections the requests must arrive within 2 s.

## Cause

Only a leader notes armings (`saved/src/watch/changes.rs`), so the check at `saved/src/calls/member/leading.rs` passes at a follower that is asked to park the call. It sends that at once, and adoption does not look at the rows. Read; when the held requests were old enough to have timed out at the followers, nothing was sent. Note armings as they are applied, and check at adoption. f7429a71 has no slots.

## Left to try

Every member that knows of the later arming refuses it. A rescue waits for no leader.
