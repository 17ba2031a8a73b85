# spend-confirms-between-two-pages

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a trial of `listspends` on real processes, twice in about 270 losses of a chain
- **Cases:** none
- **Tests:** `a_spend_that_confirms_between_two_pages_is_listed_before_the_last`

## How it showed

A listing of several pages ended with `more: false`, and had a spend neither as pooled nor as confirmed. The next call listed it.

## Cause

All pages stop at the block that was the tip for the first. A spend that confirmed before its page was read had left the pool, and lay beyond that block.

## Fix

If the tip has moved when the last page is read, the listing goes on to the new tip. So it may name a spend twice.
