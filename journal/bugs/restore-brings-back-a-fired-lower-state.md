# restore-brings-back-a-fired-lower-state

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `restore_brings_no_lower_state_beside_a_higher_one`
- **Tests:** `a_fired_state_and_its_bump_end_beside_a_higher_sequence_from_another_store`

## How it showed

State 41 fires and stays unconfirmed, and a backup is taken. The wallet abandons it, as error -8 advises, and arms 42. After a loss it arms 42 again before the restore, as lightning.md says. The restore brings 41 back as `pooled`, and the builder gets it, beside 42. spec.md says that lower sequences "are refused from then on, in a restore too".

## Cause

Only rows were held against a slot's highest sequence. A fired record had its slot too, but an import never looked.

## Fix

A record whose slot has had a higher sequence ends before it is offered, whichever of the two arrives last. A bump takes the slot of the state that it has. One node no longer takes state 42 after 41 has fired, so the case now arms 42 only after the loss.

## Cost

A bump that d8508d99 saved after a firing has no slot, and is still restored.
