# example-wallet-drops-its-first-event

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of clients
- **Cases:** `example_wallet_resumes_a_stream_that_has_had_no_event`
- **Tests:** `a_stream_that_has_had_no_whole_event_is_resumed_from_its_start`, `following_with_a_wrong_password_is_an_error`, `example_wallet_resumes_a_stream_that_has_had_no_event`

## How it showed

- **Steps:** Save a package. Two seconds later, open the Python example's `follow` for it. It hangs up after 5 s of quiet. Displace the package during its pause.
- **Expected:** `displaced`, with the rival in `by`. It comes if the rival is sent outside the pause.
- **Got:** Only the example's own `missed`, which it gives at every reconnection. The status has no `by`, so it cannot supply the rival's witness.

## Cause

The node opens each stream with an `id:` and no data, just for this (`crates/rpc/src/events.rs`, `stream`). `examples/wallet/wallet.py:88` keeps an id only if data comes with it, so it reconnects with no `Last-Event-ID`. Lines are those of 5c6418f6.

## Fix

Both examples keep the id at every blank line. Both also fail on a wrong password, which they had retried for ever in silence.

The Rust example now decodes the stream with `sse-core`. The Python one stays with the standard library, because its parser is seven lines, and the black-box case runs `follow` on machines that have no other package.

## Cost

The Rust example has one more dependency, and its `follow` yields results.
