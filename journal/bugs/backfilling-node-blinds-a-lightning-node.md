# backfilling-node-blinds-a-lightning-node

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of connectors
- **Cases:** `a_node_that_lacks_old_transactions_does_not_pass_for_fit`, `old_transactions_that_a_wallet_asks_for_are_fetched_first`, `a_server_is_unfit_behind_a_pruned_node_unless_its_group_has_the_blocks`
- **Tests:** `an_old_block_that_a_client_asks_for_is_fetched_first_and_one_that_no_peer_has_is_reported`, `a_server_is_unfit_behind_a_pruned_node_unless_its_group_has_the_blocks`, `old_transactions_that_a_wallet_asks_for_are_fetched_first`

## How it showed

An unmodified ldk-node 0.7.1 opened a channel. After 130 blocks the node's `chain/` was emptied, so it started from a snapshot. A revoked commitment then confirmed, and no justice came in 65 s. The history showed the cheat, but `transaction.get` of the funding was -28, and LDK began its sync again without end. `/health` was 200 with no warning, and the server's monitor call succeeded. A server behind a pruning node was as silent.

## Cause

Skipped blocks were fetched only in order, and none was served before its turn. Neither monitor looked at old blocks, although the index holds only txids.

## Fix

- **A block that a client asks for is fetched first**, and served once it is here. The store still indexes blocks in order.
- A snapshot forgets fully spent old transactions. So while blocks are lacking, the Electrum server remembers the heights in a connection's histories, and names the block to the node. It waits up to 3 s for the fetch.
- `/health` warns while old blocks are coming. It is 503 if no peer has the next, or none has come for a minute. That does not depend on what clients ask for, so no stranger can cause it.
- `getblockchaininfo` then has `unavailable_height`, as it does once a node has pruned. The server asks for that block's coinbase, since another member behind a gateway may have it. If that fails, so does its monitor call.

## Cost

`blockchain.headers.subscribe` now fails behind a pruned node, also for wallets whose own transactions are recent. A node that keeps every block stays 503 for as long as some exist nowhere.

By reading, three things still wait for the blocks' turn, with -28: calls that show the coins that a block spent, an index that is itself below the snapshot, and a forgotten transaction that is asked for with no history. The queue holds 64 blocks in the order of asking, so strangers can slow a wallet's fetch, at worst to that turn.
