# bumps-free-a-fired-states-slot

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `a_slot_stays_taken_however_often_its_state_is_bumped`, `a_slot_stays_taken_when_its_abandoned_state_is_sent_again`, `next_state_is_refused_after_many_bumps_of_the_fired_one`
- **Tests:** none

## Known issue

After many bumps of a fired close, its slot accepts the next state while the old one is still offered. Never revoke a state that has fired.

## How it showed

A timed close fires from its slot, and its wallet bumps it. After eight bumps of a commitment of 40 kB, or 65 of a small one, the next sequence is accepted while the node offers the old state, which then confirms. A wallet that revokes on that answer forfeits the channel. It is also accepted once the fired package was abandoned and sent again, with no bump. It happens at a lone node and in a group, with no fault. It breaks "a higher one is refused while a record offers that state" (spec 5).

## Cause

Only the fired record has the slot. A bump takes it from an armed row alone (`saved/src/calls/bequest.rs`), and a repeat only from a wanted record (`saved/src/calls/draft.rs`). So `saved/src/watch/claims.rs` rests on an ended record, which `saved/src/retirement.rs` forgets or the repeat replaces. Proven: the count is that of the bumps kept. Let every record that shows the state inherit the slot. f7429a71 has no slots.

## Left to try

No cure has been built. The idea under Cause is untried.
