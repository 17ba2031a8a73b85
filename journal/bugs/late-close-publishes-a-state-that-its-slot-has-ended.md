# late-close-publishes-a-state-that-its-slot-has-ended

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `a_late_close_does_not_publish_a_state_that_its_slot_has_ended`
- **Tests:** `a_late_close_is_void_wherever_the_next_state_is_known`

## How it showed

A gateway's links stall for a second, so its early close of state 1 gets -20. State 2 is armed in the same slot through another gateway, and succeeds. The stalled requests then arrive, and the group saves and sends state 1, which confirms. A wallet that revoked on that success forfeits the channel. It breaks "a call in doubt … is void if a record that the gateway did not know of bears on it" (spec 6), and "a higher one is refused while a record offers that state". On new connections the requests must arrive within 2 s.

## Cause

Only the leader that had judged an arming noted it. So the check passed at a follower that was asked to park the call, and at a new leader. The follower sent the state at once.

## Fix

A routed call is void if it double-spends a slot's state that its gateway did not know of. That is read from the rows, which every member has, and not from notes that each would take as it applies: those would not outlast a start.

## Cost

Such a call takes one more round trip. A member that lags behind the arming still sends the old state, since a rescue waits for no leader. So a wallet must never revoke a state that it has submitted.

No cure could lift that. A member that is cut off gets the same bytes whether or not the others have armed state 2, and as a sole survivor it must send the close. The others get the same bytes whether or not the close has reached that member, and must take state 2 if it has not. Making a follower ask its leader first would only narrow the race, at a round trip for every parked close.
