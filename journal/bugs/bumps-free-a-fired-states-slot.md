# bumps-free-a-fired-states-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `a_slot_stays_taken_however_often_its_state_is_bumped`, `a_slot_stays_taken_when_its_abandoned_state_is_sent_again`, `next_state_is_refused_after_many_bumps_of_the_fired_one`
- **Tests:** `a_slot_stays_closed_however_often_its_state_is_bumped`, `a_slot_stays_closed_once_all_its_records_are_gone`

## How it showed

A timed close fires from its slot, and its wallet bumps it. After eight bumps of a commitment of 40 kB, or 65 of a small one, the next sequence is accepted while the node offers the old state, which then confirms. A wallet that revokes on that answer forfeits the channel. It is also accepted once the fired package was abandoned and sent again, with no bump. It happens at a lone node and in a group, with no fault. It breaks "a higher one is refused while a record offers that state" (spec 5).

## Cause

Only the fired record had the slot. A bump took it from an armed row alone, and a repeat only from a wanted record. So the refusal rested on an ended record, which the cap on bumps forgot or the repeat replaced. The count of bumps was that of the bumps kept.

## Fix

[The slot has a mark of its own](../slots.md#a-slot-that-has-shown-a-state-is-closed-for-good), which no bump, abandonment or trimming removes.

## Cost

A slot that has shown a state takes no later one, even after an abandonment. Each such slot keeps one more row, of a kind that was there.
