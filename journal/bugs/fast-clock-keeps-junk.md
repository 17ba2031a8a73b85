# fast-clock-keeps-junk

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_relay_drops_junk_although_its_clock_is_an_hour_ahead`

## How it showed

A relay whose clock was an hour ahead stayed full of what two builders' blocks had passed over.

## Cause

Only what was pooled before a block was made counts against it. The first time was by the relay's clock, and the second by the builder's.

## Fix

A block's time is turned into the relay's, by the difference that the node already learns for its ladders. It asks when a link opens, and now also when its own clock is set.

## Cost

One message to each builder and chosen peer when the clock is set. A node that hears the time from nobody goes by its own clock, as before.
