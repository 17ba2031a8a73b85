# electrum-broadcasts-one-at-a-time

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of clients
- **Cases:** `electrum_delivers_a_batch_of_broadcasts_within_ten_seconds`
- **Tests:** `electrum_delivers_a_batch_of_broadcasts_within_ten_seconds`

## How it showed

- **Steps:** Send one batch of 1,500 `blockchain.transaction.broadcast` calls to an idle server in front of a sole builder.
- **Expected:** The builder has all within ten seconds.
- **Got:** About 90 a second. A batch of 1,000 took 11.4 s, against 0.04 s over JSON-RPC.

## Cause

`crates/electrum/src/connection.rs:137` awaits each broadcast before it starts the next, or reads another line. Each success then waits for a new round of the index (`methods/broadcast.rs:82`), and rounds are at least 10 ms apart (`follower/mod.rs:25`). By the code, a busy index makes that up to 200 ms each, which was not measured. Lines are those of 5c6418f6.

## Fix

The broadcasts of a batch, and of lines that arrive together, go to the node in ordered batches of 8,192 digits, each in one turn of its lane. The server waits for the index once, and only if no further line has come.

## Cost

A connection still has one such batch under way, so it gets about 20 broadcasts for each round trip to the node.
