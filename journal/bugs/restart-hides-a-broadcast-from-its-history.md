# restart-hides-a-broadcast-from-its-history

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `history_keeps_its_broadcast_while_the_node_restarts`
- **Tests:** `history_keeps_its_broadcast_while_the_node_restarts`

## Conditions

The promise is that a restart may cost time, but never a right answer. A clean stop is enough. With 30,000 saved payments the sender's own history was empty for 0.3 s. With 340,000, 2,023 of the 8,990 histories in the next 25 s were. A wallet that syncs then may double-spend its own transaction.

`gettxout` at the node likewise calls the coin unspent. A server behind a gateway is not affected.

## Cause

`answer` in `crates/daemon/src/rpc/methods/indexing.rs` sets `is_settled` although saved records have yet to be offered to the pool. Only a gateway's reads wait for those (`confirm` in `crates/daemon/src/rpc/member.rs`, and [pool-is-read-while-it-refills](pool-is-read-while-it-refills.md)).

## Fix

A record that has yet to be offered counts as [kept out of the pool](electrum-hides-a-waiting-broadcast.md), so it is listed from the first answer.

## Cost

A whole listing just after a start reads the records that are not judged yet.
