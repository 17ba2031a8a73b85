# wrong-clock-misjudges-a-rush

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_slow_clock_does_not_make_old_blocks_a_rush`, `a_fast_clock_does_not_make_a_rush_old`

## How it showed

A relay whose clock was a minute slow took twelve old blocks for [a rush](rush-of-blocks-refuses-wallets.md), and answered from its old tip while they came. With a fast clock it refused its wallets in a real rush.

## Cause

A block's date, which is by its builder's clock, was compared with the relay's.

## Fix

The relay allows for the difference that it has already learnt for its ladders.

## Cost

None. A node that hears the time from nobody goes by its own clock, as before.
