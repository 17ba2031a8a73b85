# fast-clock-keeps-an-armed-ladder-from-its-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of armed records and restores
- **Cases:** `bump_ends_a_ladder_that_a_fast_clock_has_armed`, `bump_ends_a_ladder_whose_channel_a_fast_clock_once_cleared`
- **Tests:** `a_bump_ends_an_armed_ladder_whose_stamp_is_far_ahead`

## How it showed

A ladder was armed while the clock was an hour fast. After the clock was mended, a bump of 3,000 sat did not end it. It fired, replaced the bump and paid 512,000 sat. An `abandonarmed` under the fast clock was enough, since the next arming rises above its tombstone. No release had this.

## Cause

It came with [the stamps of rows](../stamped-rows.md). A call rose above the related records however far ahead those were. But it rose above rows only by one counter for all calls, which ignored a stamp over ten minutes ahead. One such row also switched that off for all the others.

## Fix

A wallet's call is stamped above the rows that share a txid or a coin with it, with no limit. If the node cannot tell which those are, as just after a start, the call rises above all rows. The counter no longer follows rows.

Letting the counter follow any stamp would have been shorter. But one wrong clock would then put every later call in the future, where the node does not trim ended records.

## Cost

By reasoning, nothing while no row is ahead of the clock. Otherwise a call reads up to 16 rows.
