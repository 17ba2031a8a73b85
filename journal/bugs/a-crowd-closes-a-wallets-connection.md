# a-crowd-closes-a-wallets-connection

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `only_one_idle_connection_makes_way_not_the_oldest_and_it_is_told_that_nothing_ran`

## How it showed

A wallet kept one connection open with Python's `http.client`, and sent a rescue every eight seconds. Then 6,000 other clients connected. Its next call failed with a broken pipe in six of twelve runs, and a new connection was often not heard. No call that had run lost its answer.

## Cause

The [fix for idle connections](idle-connections-keep-a-rescue-out.md) closed all of them at once and without a word, whenever no place was free. It did so even if nobody was waiting.

## Fix

Only as many go as there are newcomers, and [never one of the older half](busy-connections-keep-a-rescue-out.md). One that goes is sent status 408. In the same twelve runs, no call of that wallet failed.

## Cost

A connection that was opened into such a crowd can still be closed after five idle seconds. A client that does not notice then sees one call fail without having run, as happened to 1 call in 36.
