# ladder-skips-a-block-of-its-own-second

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_that_is_saved_out_of_touch_climbs_for_a_block_of_the_same_second`, `a_block_of_the_same_second_costs_nothing_if_it_is_older_than_the_ladder`, `a_block_that_comes_at_once_after_a_copys_rung_passes_it_over`, `a_rush_of_blocks_counts_at_a_node_that_was_out_of_touch`

## How it showed

A ladder that was saved or outbid at a relay with no peers did not climb for a block that was made later in the same second. That failed one short fault run in about 200.
Its variants were found with it. A relay that was behind without knowing it paid for the older blocks of its last two seconds. A block within two seconds of a copy's rung cost nothing,
and so did a rush of blocks within ten seconds of either.

## Cause

It came with the fix of [ladder-counts-old-blocks](ladder-counts-old-blocks.md). A timestamp is a whole second, and in a rush of blocks it tells nothing, so the node had to guess.

## Fix

A builder writes its clock into the header's nonce, to the millisecond. The margins for skew are gone, and the guesses apply only to
[a header without such a date](ladder-misdates-a-block-it-cannot-check.md).

`ferro faults` no longer has the name `climbs/same-second`: any skipped climb fails a run. It reads the same date, since it used to demand a rung for a block that was made earlier in the ladder's second.
Tracing the bug had shown two more mistakes in that judge: it did not move timestamps to the common clock, and lost them if another file named the block first.
`a_timestamp_dates_a_block_on_the_clock_of_its_own_file` guards both.

## Cost

A block's `nonce` is no longer a small number. No rule of validity has changed, and notes keep their layout. A new ladder's note is usually written once more, in the background.

## Since then

Dates and the asking of clocks are gone. [Heartbeats](../heartbeats.md#ladders) keep this fixed, and its tests now make their new blocks once the builder could have the rung.
