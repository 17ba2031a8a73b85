# cut-off-builder-gives-final-refusals

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a review of readiness, and then a case on real processes
- **Cases:** `cut_off_builder_gives_no_final_refusal_for_a_missed_block`
- **Tests:** `cut_off_builder_gives_no_final_refusal_for_a_missed_block`

## How it showed

A builder was cut off, and said `may_be_stale`. A wallet gave it the child of a transaction in a block that it had missed, and was told `missing-inputs`. A relay beside it said -28.

## Cause

Each side of a partition goes on making blocks, so a builder was exempt from everything that follows from hearing no other builder. That is right for reads, but a refusal makes a wallet give up.

## Fix

`doubts_refusals` holds for every node that may lack blocks. It concerns only wallets' calls: couriers still get a builder's refusals, since their senders ask again.

## Cost

A builder whose fellows are all gone answers -28 to a call with a missing input, until its operator calls `assumeready`.
