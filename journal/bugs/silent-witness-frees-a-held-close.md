# silent-witness-frees-a-held-close

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for a close without a slot](old-disk-fires-a-close-without-a-slot.md)
- **Cases:** `close_stays_held_when_the_member_whose_witness_holds_it_stops`
- **Tests:** `a_witness_holds_a_close_without_a_slot_although_its_member_has_stopped_again`

## How it showed

One member was on an old copy of its data, the second had missed the disarming of state 41, and the third was down. The second heard the first one's witness, and listed 41 as held. The first was then stopped, as it would be to mend its disk, and the builder got 41. It did so in a resumed group too. While the first stayed up, the close stayed held.

## Cause

Another member's witness counted only while that member was heard.

## Fix

It counts with that member's last greeting, until the log has answered it.

## Cost

None for a member that has all that the witness has seen. The witness is known only in memory, so a member that restarts alone, with no later witness of its own, fires the close like any sole survivor.
