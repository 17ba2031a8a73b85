# ldk-example-outbids-its-own-close

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of the LDK example against real nodes
- **Cases:** `ldk_example_keeps_two_closes_that_were_both_saved`
- **Tests:** none

## Known issue

If `examples/ldk` closes two channels with one fee coin, the second close replaces the first one's child. Keep a coin for each channel, or stay online until all have confirmed.

## How it showed

The example says that a package which got `success` "comes back by itself whenever it is displaced", so that the wallet can go offline. A wallet with one coin closed two channels, and heard that both were saved.
It then stopped. Twenty empty blocks later the first close was `conflicted`, and its commitment unconfirmed. With two coins both confirmed. A wallet that stays online makes a new child after the next block.

## Cause

LDK uses a coin twice when it has no other. The second package is refused, with the first one's child as its conflict. `Bumper::outbid` in `examples/ldk/src/bumper.rs` pays that quote without looking whose the conflict is, and nothing tells the wallet that its first close has lost its child.
