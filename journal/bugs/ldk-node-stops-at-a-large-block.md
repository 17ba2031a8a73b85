# ldk-node-stops-at-a-large-block

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `ldks_own_client_reads_a_block_of_over_four_megabytes`

## Known issue

**ldk-node stops following the chain at the first block of over 4 MB, with no error, and can then lose its funds.** With the default block size that takes
a few hundred transactions a second. Use it only on a network whose `block_vbytes` is at most 1,000,000, or give LDK a block source with another HTTP client.

## Cause

`lightning-block-sync` refuses any reply of over 8 MB, which is Bitcoin's largest block in hex. It asks for a block whole, and checks it against its
header. So no answer that a node could give would do: the limit is the client's. The node logs a warning when it serves such a block.
