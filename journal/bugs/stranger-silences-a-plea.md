# stranger-silences-a-plea

- **State:** fixed
- **Rank:** 3
- **Kind:** security
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `strangers_that_say_they_have_the_blocks_do_not_keep_a_builder_from_a_snapshot`

## How it showed

A stranger opened a link each second, said that it kept every block, and served none. A stuck builder then never [pleaded](two-pruned-relays-carry-no-branch.md), and a relay never passed a plea on.

## Cause

Neither does so while a peer that has not failed yet says that it has the blocks. A new link has not failed yet.

## Fix

A stranger's word does not count for that. It is still asked for the blocks.

## Cost

If the only peer with the blocks is one that dialled us, the plea is passed on all the same, and one more row of relays fetches them.

## Later

No relay fetches pruned blocks again any more, and pleas are gone. A relay hands over its [snapshot](../snapshots.md) and the blocks that follow it.
