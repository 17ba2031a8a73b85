# ladder-skips-a-block-of-its-own-second

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_ladder_that_is_saved_out_of_touch_climbs_for_a_block_of_the_same_second`

## Known issue

A ladder that is saved or outbid at a relay with no peers, or at one that has just woken, does not climb for a block that is made later in that same second.
It stays a rung too low for each such block, and still goes to the top for its deadline. Give ladders to nodes whose `/health` is `ok`.

## Cause

It came with the fix of [ladder-counts-old-blocks](ladder-counts-old-blocks.md), and failed one short fault run in about 200. A relay that is out of touch
can only date a block by its timestamp, which is a whole second. A climb cannot be undone, so it takes a block of its own second for an older one. To count that
block would overpay as often. Builders would have to date their blocks more finely, which has not been tried.

`ferro faults` names it `climbs/same-second`, which is expected to fail. That takes a relay that was failing, or could reach no builder,
within two seconds before it came to its rung.

Tracing it showed a mistake in that judge. It did not move timestamps to the common clock, so `ferro check` took every dated block for an old one and demanded
no climb. And `ferro faults` lost the timestamps if another file named the block first. `a_timestamp_dates_a_block_on_the_clock_of_its_own_file` guards both.
