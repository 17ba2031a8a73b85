# example-drops-a-refused-close

- **State:** open
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of connectors
- **Cases:** `ldk_example_sends_a_refused_cooperative_close_again`
- **Tests:** none

## Known issue

The LDK example never sends a cooperative close again once it has been refused for its fee.

## How it showed

- **Steps:** Two of the example's nodes close a channel of 1,000,000 sat together. Each gets one refusal for fee. The floor falls again.
- **Expected:** The close is sent again.
- **Got:** Nothing is submitted in 200 empty blocks. The channel is gone from the node's list, and the wallet has none of it.

## Cause

`flush` drops a refused package (`examples/ldk/src/ferro.rs`). Only sweeps and forced closes have an owner that tries again. Lines are those of 5c6418f6.
