# one-free-call-reads-every-strangers-record

- **State:** open
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of connectors
- **Cases:** `confirmed_transactions_sent_again_do_not_stall_the_node`
- **Tests:** none

## Known issue

One small call holds the main loop for 1.5 s.

## How it showed

- **Steps:** The chain has a small transaction, its child that pays out to 2,900 people, and their spends. Call `broadcast_package` 11,000 times, with the first two and a different pair of the spends. That takes about 35 s. Then send only the small transaction, again and again, on 32 connections.
- **Expected:** No effect, as when the repeated transaction is an unrelated one.
- **Got:** Each such call of 400 digits takes the node 1.5 s. A wallet's rescue over JSON-RPC takes 3 to 6 s, and a client's 7 s. A new block is not shown for over 10 s, and once for over 15. In two runs of three the node took itself for paused: `/health` was 503, and in the one that asked, histories were -28. No rescue took over 10 s. More addresses were not tried.

## Cause

`find_rivals` reads and hashes, on the main loop, every wanted record that spends one of the call's coins (`crates/saved/src/calls/survey.rs:123` to `128`). That includes records which hold the very same transaction, and so are no rivals. Nothing bounds their number or bytes. A stack of the running node showed that line. Lines are those of 5c6418f6.
