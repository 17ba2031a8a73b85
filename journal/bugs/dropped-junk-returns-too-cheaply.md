# dropped-junk-returns-too-cheaply

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_spender_of_several_dropped_transactions_pays_for_them_all`, `what_was_dropped_returns_by_paying_more_or_into_spare_room_and_never_by_waiting`

## How it showed

A spender of five dropped transactions was quoted 6,392 sat more, where replacing them takes 32,798. After twelve blocks it paid nothing.

## Cause

The price of return was the greatest of the dropped fees, and not their sum. Bars expired so that an honest package would not be kept from the builders for ever.

## Fix

Each drop has a number, and the distinct ones add up. A bar no longer expires, since it [no longer blocks the way](rescue-is-dropped-as-junk.md) to the builders.
A pool used to remember 65,536 coins, fewer than one large drop can bar. It now remembers one for every 100 vbytes of its cap, by a keyed hash.

## Cost

Up to about 45 MB at a default relay, once it has dropped 750,000 coins. Beyond that the oldest are forgotten.
