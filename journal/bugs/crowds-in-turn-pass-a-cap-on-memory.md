# crowds-in-turn-pass-a-cap-on-memory

- **State:** fixed
- **Rank:** 2
- **Kind:** security, crash or hang
- **Found by:** the independent test of strangers and crowds
- **Cases:** `one_crowd_after_another_takes_bounded_memory`
- **Tests:** `a_long_text_is_in_pieces_of_one_size_and_loses_only_what_is_taken_back`, `templates_keep_their_places_among_long_answers`

## How it showed

Three crowds of strangers sent batches of `getrawtransaction`, one crowd after another. Under an `RLIMIT_DATA` of 4 GiB the node aborted in 3 runs of 3, though the last crowd alone did no harm.

## Cause

Each reply was one buffer that grew by quarters, up to 512 MiB. The budget counted its length, but neither the copy that growing takes nor the old buffers that the allocator keeps. This was inferred from a `VmData` that rose with each crowd and never fell.

## Fix

A reply is kept in pieces of 256 KiB. None is copied, any freed one fits the next need, and each is freed as it is sent.

## Cost

Not measured. A long reply takes one allocation for each piece.
