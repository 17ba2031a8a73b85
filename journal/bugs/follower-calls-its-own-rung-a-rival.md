# follower-calls-its-own-rung-a-rival

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the promise check, in `group+scarce` with seed 9310
- **Cases:** `ladder_is_not_said_to_be_displaced_by_its_own_rung`
- **Tests:** none

## Known issue

If a group's members are further from each other than from a builder, a climb can be told as `displaced`, by the ladder's own rung. Ignore a rival that is in the event's `children`.

## How it showed

The members are 100 ms apart, and three empty blocks pass a ladder over. The gateway tells `displaced` at most climbs, with the next rung in `by`, and `climbed` twice. With no delay it does neither. The ladder pays the same.

## Cause

Not traced in the code. By the events' order, a follower gets the new rung by gossip before the log's entry. Its pool then replaces the old rung, and only the leader's pool may raise the ladder.
