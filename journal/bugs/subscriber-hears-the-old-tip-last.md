# subscriber-hears-the-old-tip-last

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `a_subscriber_is_told_the_newest_tip_last`
- **Tests:** `a_subscriber_is_told_the_newest_tip_last`

## How it showed

- **Steps:** Send one batch of `headers.subscribe` and many other calls. Make a block.
- **Expected:** Height 1, and then 2.
- **Got:** The notification of 2 comes before the subscription's own reply, which says 1. Nothing follows.

## Cause

`after_tip` always puts the notification first (`crates/electrum/src/connection.rs:196`). Lines are those of 5c6418f6.

## Fix

If a reply has a subscription's tip and the tip has moved since, the notification comes after it as well as before.

## Cost

Such a client hears of one block twice.
