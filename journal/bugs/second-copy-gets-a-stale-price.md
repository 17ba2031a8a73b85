# second-copy-gets-a-stale-price

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test, once a change to heartbeats had moved its messages
- **Cases:** none
- **Tests:** `a_rung_that_gets_in_by_itself_leaves_no_stale_price`

## How it showed

A ladder climbed to a rung that was 41 sat short of replacing the rival of a side member, and stayed there.

## Cause

A first offer can reach a builder twice, by the main link and by the link for rescues. Both were refused with the same price, and the rung then got in alone. That withdrew the price only from the copy which had added it. The other's left out the rung that a higher one must now replace.

## Fix

A price is withdrawn if the rung was not pooled when the offer came, and is when it is answered.
