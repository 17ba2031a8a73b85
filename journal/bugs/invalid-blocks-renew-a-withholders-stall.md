# invalid-blocks-renew-a-withholders-stall

- **State:** open
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** a model's test with a scripted builder that withholds blocks
- **Cases:** `withheld_block_stalls_the_builders_only_for_a_time`
- **Tests:** none

## Known issue

One builder can keep all the others from making blocks, by withholding one block and sending an invalid one every few seconds.

## How it showed

By withholding a block, [a builder](../../docs/security.md) "can stall the other builders for 6 s, or for 30 s if it sends the block slowly". Every 3 s a script with one key of three showed the other two builders a header with no body, and an empty block whose coinbase paid too much.

They made no block in 60 s, with a turn every 2 s. With the headers alone, the chain went on. It is what [unservable-branch-stops-builders](unservable-branch-stops-builders.md) left.

## Cause

`note_whole_block` in `sync/src/blocks/readiness.rs` starts the wait over for any block that has arrived whole, before it is validated. An invalid empty block costs its builder one signature. Only a block that joins the chain should earn a new wait.
