# restore-brings-back-a-fired-lower-state

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `restore_brings_no_lower_state_beside_a_higher_one`
- **Tests:** none

## Known issue

A restore can offer a state that had fired, beside a higher one of its slot.

## How it showed

State 41 fires and stays unconfirmed, and a backup is taken. The wallet abandons it, as error -8 advises, and arms 42. After a loss it arms 42 again before the restore, as lightning.md says. The restore brings 41 back as `pooled`, and the builder gets it, beside 42. spec.md says that lower sequences "are refused from then on, in a restore too".

## Cause

Only rows are held against a slot's mark (saved/src/watch/draft.rs). A fired record has its claim too, but saved/src/calls/import.rs never looks. Import it as superseded under a higher mark, and let an imported mark end a lower state that has fired since. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
