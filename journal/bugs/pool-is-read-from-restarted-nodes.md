# pool-is-read-from-restarted-nodes

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `without_a_leader_nothing_is_denied_and_the_chain_is_still_read`

## How it showed

Two of three nodes acknowledged a payment. One of them lost its disk, the other was down, and gossip did not bring the payment back. The gateway's `getrawmempool` then left it out, `gettxout` called its coin unspent,
and its child was refused for a missing input. A gateway that started later left it out of `listpackages` too.
A black-box check found that a new gateway listed from an old disk for its first 0.2 s, even while both other nodes were up.

## Cause

The nodes that are left [refill each other](restarted-nodes-list-too-little.md), and the gateway cannot tell whether a node that has restarted has its own disk. It read the pool from them all the same.
A gateway that had just started knew of no restart, and took every node to be sound.

## Fix

Only a sound node answers a read that shows the pool, or has its "missing inputs" believed. The others get -28, and `/health` says why.

A gateway now starts with every node unsound. That alone would close the pool whenever one is started while a node is down. So a node remembers, until it stops, that some gateway has found it *complete*: given back all that its disk
may have lost. A quorum of such nodes has each acknowledged change, so one that is compared with them is sound.
A black-box check of this fix found that a gateway with fewer nodes could call an emptied one complete. So the word now holds only for gateways with the same addresses and `copies`.

The first try refused `estimatesmartfee` too, and was left out because a wallet could not price its rescue. That call, templates, blocks, `gettxout` without the pool and `getrawtransaction` in a named block now go on. So do submissions.

## Cost

While a node is down, the gateway answers those reads with -28, after two seconds, if

- all the others have restarted together, as after a power cut that one machine does not survive, or
- it has itself started since, and fewer than a quorum of the others have kept running from when they were complete. That includes its very first start, a start with other addresses, and nodes of earlier versions.

A wallet then sees a cheat only in a block, and cannot look a confirmed transaction up without its block's hash. To end that, bring the node back, start an empty one at its address, or take it out of the gateway's file.
After every start of a gateway, those reads wait for the first comparison. One new method, `notecomplete`.

A sound node has each acknowledged record, but its pool [may have refused one](pool-that-refused-a-payment-is-read.md). That is open.
