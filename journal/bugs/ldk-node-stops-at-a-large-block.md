# ldk-node-stops-at-a-large-block

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `ldks_own_client_reads_a_block_of_over_four_megabytes`

## Known issue

**ldk-node stops following the chain at the first block of over 4 MB, with no error, and can then lose its funds.** With the default block size that takes
a few hundred transactions a second. Use it only on a network whose `block_vbytes` is at most 1,000,000, or give LDK a block source with another HTTP client.

## Cause

`lightning-block-sync` refuses any reply of over 8 MB, which is Bitcoin's largest block in hex. It asks for a block whole, and checks it against its
header. The node logs a warning when it serves such a block.

## Why no fix is possible

This is from the source of ldk-node 0.7.1 and `lightning-block-sync` 0.2.0. Over RPC it asks only for `getblock HASH 0`, and takes only a string of hex. It reads 8,032,000 bytes of a reply, chunked or not, and knows neither compression nor redirects.
It goes on only when the block's hash and merkle root are right. The root fixes every byte but the witnesses, and the specification allows 30,000,000 of those. So no reply that it can read is that block. Core's REST interface, which it can also use, has the same limit in binary.

Two untrue answers would pass its checks. One is the block without any witness, if the rest is under 4 MB. But a Lightning node learns preimages from witnesses, so it would follow the chain and lose money. The other is a made-up chain of smaller blocks, which must drop
transactions or change heights, and the node does not know which the wallet needs.

The only setting that helps is the network's `block_vbytes`, and no node can choose that for itself. ldk-node fetches no whole blocks from an Esplora or Electrum server, but such a server is another program, with an index of every script: see [the clients](../../docs/clients.md).
