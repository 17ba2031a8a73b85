# pool-is-read-while-it-refills

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the gateway's clients
- **Cases:** `no_pool_is_read_while_its_node_offers_its_records_again`
- **Tests:** `every_read_shows_an_acknowledged_payment_as_its_status_does`

## How it showed

Three nodes had 30,000 acknowledged payments. The one that the gateway read from was killed, and started again with its own disk. For up to half a second, with its health `ok`, the gateway called a spent coin unspent, and gave the pool's size as 2,220.

## Cause

A node counted as refilled once its records were the same as the others'. It offers them to its pool in the background, after a start and after an import.

## Fix

`getblockchaininfo` counts the records that have yet to be offered. The gateway asks that just before each read, in the same batch, and takes no answer about the pool from a node that has any.
The same five restarts, and two with an empty disk, then gave no wrong answer in 35,000 reads.

## Cost

If every node is offering its records, as when all restart or after a large reorganization, reads of the pool wait up to two seconds and then get -28. Nodes of earlier versions give no count, and are read as before.
