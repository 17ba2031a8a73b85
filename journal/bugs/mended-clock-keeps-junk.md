# mended-clock-keeps-junk

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_relay_drops_junk_after_the_builders_clocks_have_been_put_right`

## How it showed

The builders' clocks were an hour ahead when a relay linked to them, and were then put right. The relay stayed full of what four blocks had passed over.

## Cause

It came with [the dating of blocks by the relay's clock](fast-clock-keeps-junk.md). A relay with no ladder never asked for the time again, so every new block looked an hour old.

## Fix

A block that seems over 10 s old or early makes a node ask again.

## Cost

That first block counts for nothing. Each such block costs a message to each linked builder and chosen peer, once in 30 s at most.
