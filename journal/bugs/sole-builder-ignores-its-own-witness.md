# sole-builder-ignores-its-own-witness

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of starts and ladders
- **Cases:** `copy_from_before_the_first_block_begins_no_second_chain`, `copy_from_before_the_first_peer_waits`, `new_relay_does_not_vouch_for_a_directory_that_is_known_to_be_old`
- **Tests:** `copy_from_before_the_first_peer_waits`, `silence_ends_no_start_of_a_sole_builder_that_signs_by_the_clock_or_has_had_more`

## How it showed

A sole builder had noted height 30 beside its key. It answered 0 or 3 from a copy of its directory that was older than its first peer, or once a new relay had shown its own old tip back to it.

## Cause

[The first fix](sole-builder-answers-after-12-seconds.md) let that height only prolong a wait, because after a kill it could be above the disk's.

## Fix

The note rises only when the block is on the disk and a peer is linked, and it falls before an `invalidateblock` is answered. So a sole builder that is below it knows that it has lost blocks, and stays unready.

## Cost

One small synced write for each block at a builder, off the main loop. If no relay has the lost blocks, the start needs `assumeready`. So does one after a kill in the midst of `invalidateblock`.
