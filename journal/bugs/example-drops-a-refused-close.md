# example-drops-a-refused-close

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of connectors
- **Cases:** `ldk_example_sends_a_refused_cooperative_close_again`
- **Tests:** `a_cooperative_close_that_was_refused_is_submitted_again_after_a_block`, `a_refused_package_is_submitted_after_each_block_until_it_is_saved_replaced_or_spent`, `two_channels_that_open_at_once_are_not_funded_from_one_coin`, `a_claim_of_an_htlc_that_is_refused_pays_its_quote`, `a_justice_that_gets_an_error_does_not_hold_back_the_next`

## How it showed

- **Steps:** Two of the example's nodes close a channel of 1,000,000 sat together. Each gets one refusal for fee. The floor falls again.
- **Expected:** The close is sent again.
- **Got:** Nothing is submitted in 200 empty blocks. The channel is gone from the node's list, and the wallet has none of it.

## Cause

`flush` drops a refused package (`examples/ldk/src/ferro.rs`). Only sweeps and forced closes have an owner that tries again. Lines are those of 5c6418f6.

## Fix

The example drops no broadcast while it could still confirm. A refused package is submitted again after each block, until it is saved, its coins are gone, or LDK broadcasts something in its place. So the glue need not know which packages have an owner.

Three leads about the example were run, and each was a bug:

- Two fundings took the same coin. A coin is now set aside for its funding, and the next waits for the change. A close may still take that coin for its fee.
- A refused claim of an HTLC never paid its quote. It now bids as a close does.
- One justice with a lasting error kept all later ones from being armed.

The example also asks for `conservative` estimates now, as the guide advises.

## Cost

One call a block for each refused package. A wallet that has copied `ferro.rs` must call `retry_refused`.
