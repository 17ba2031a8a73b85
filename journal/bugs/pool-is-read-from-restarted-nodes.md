# pool-is-read-from-restarted-nodes

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a reviewer of the fixes
- **Cases:** none
- **Tests:** `no_pool_is_read_while_no_node_that_is_up_has_what_was_acknowledged`

## Known issue

**A gateway's reads of the pool can leave out an acknowledged package, while every node that saved it is down or has lost its disk.** It also takes that gossip does not bring the package back. `getpackagestatus` and `listpackages` answer -28 then, so go by those.

## Cause

The nodes that are left [refill each other](restarted-nodes-list-too-little.md), and the gateway cannot tell whether a node that has restarted has its own disk.

## Tried

A build refused all reads of the pool then, as it does listings. Three nodes were killed, and two were started again with their own disks. Each of nine calls of `gettxspendingprevout`, `estimatesmartfee` and `getrawmempool` got -28, as all would until the third node was back.
So after a power cut that one machine does not survive, a wallet could neither see a cheat in the pool nor price its rescue. That is worse than the bug.
