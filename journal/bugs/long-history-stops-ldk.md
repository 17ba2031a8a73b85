# long-history-stops-ldk

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the review of the manual's limits
- **Cases:** none
- **Tests:** `a_history_of_any_length_is_given_whole_and_can_be_followed`

## How it showed

A script with 100,001 transactions got `history too large`. Anyone can pay to a channel's script, and LDK gives up its whole sync at that error, so it would see no cheat on any channel.

## Cause

The server built each history in memory, and so capped its length by default.

## Fix

[A history is read and written in pages](../long-histories.md), and has no cap unless the operator sets one.

## Cost

LDK still fetches every confirmed transaction of a channel's script at each block, so such payments slow it down. No server can prevent that.
