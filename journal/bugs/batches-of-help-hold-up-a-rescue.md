# batches-of-help-hold-up-a-rescue

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of the fixes for crowds
- **Cases:** `batches_of_help_do_not_hold_up_a_rescue`
- **Tests:** `batches_of_help_do_not_hold_up_a_rescue`

## How it showed

- **Steps:** 1,000 strangers each repeat a batch of 256 `help`, which is 5 KB. A wallet submits a package.
- **Expected:** It is acknowledged within a second, as it is beside batches of `uptime`.
- **Got:** It took 5.6 and 7.1 s in two runs.

## Cause

`help` (`crates/daemon/src/rpc/methods/control.rs`) builds its text while the request is being decoded. `run` (`batch.rs`) decodes a request of up to 256 commas on the one thread that serves all connections, before any turn. Each text is also kept until it is written, and is several times the 512 bytes that an element takes room for.

## Cure

Build the text in `Answer::later`, with a true count of items, or build it once and share it.

## Fix

A worker builds the text, in its turn.

## Cost

Two changes of thread for each call.
