# electrum-broadcasts-one-at-a-time

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of clients
- **Cases:** `electrum_delivers_a_batch_of_broadcasts_within_ten_seconds`
- **Tests:** none

## Known issue

1,500 at once miss the ten seconds.

## How it showed

- **Steps:** Send one batch of 1,500 `blockchain.transaction.broadcast` calls to an idle server in front of a sole builder.
- **Expected:** The builder has all within ten seconds.
- **Got:** About 90 a second. A batch of 1,000 took 11.4 s, against 0.04 s over JSON-RPC.

## Cause

`crates/electrum/src/connection.rs:137` awaits each broadcast before it starts the next, or reads another line. Each success then waits for a new round of the index (`methods/broadcast.rs:82`), and rounds are at least 10 ms apart (`follower/mod.rs:25`). By the code, a busy index makes that up to 200 ms each, which was not measured. Lines are those of 5c6418f6.
