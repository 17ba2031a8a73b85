# example-wallet-drops-its-first-event

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of clients
- **Cases:** `example_wallet_resumes_a_stream_that_has_had_no_event`
- **Tests:** none

## Known issue

The example wallets can miss their first event, since they reconnect with no `Last-Event-ID` until they have had one.

## How it showed

- **Steps:** Save a package. Two seconds later, open the Python example's `follow` for it. It hangs up after 5 s of quiet. Displace the package during its pause.
- **Expected:** `displaced`, with the rival in `by`. It comes if the rival is sent outside the pause.
- **Got:** Only the example's own `missed`, which it gives at every reconnection. The status has no `by`, so it cannot supply the rival's witness.

## Cause

The node opens each stream with an `id:` and no data, just for this (`crates/rpc/src/events.rs`, `stream`). `examples/wallet/wallet.py:88` keeps an id only if data comes with it, so it reconnects with no `Last-Event-ID`. Lines are those of 5c6418f6.
