# ldk-node-stops-at-a-large-block

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_cheat_is_punished_with_no_prompting`, `a_cheat_with_a_pending_htlc_loses_that_too`, `the_justice_gets_through_full_pools`, `a_justice_that_a_reorganization_undoes_confirms_again`, `ldks_own_client_reads_no_block_of_over_four_megabytes`

## What happened

ldk-node stopped following the chain at the first block of over 4 MB, with no error. Cheated in a block of 180,000 transactions, it stayed at height 8 while the chain
reached 162, and sent no justice transaction.

## Cause

`lightning-block-sync` refuses any reply of over 8,032,000 bytes, which is Bitcoin's largest block in hex. It asks for a block whole, and checks it against its header.

## Fix

[`ferro electrum`](../electrum.md). ldk-node fetches no whole block from an Electrum server, and punishes the same cheat in the next block.

This page once said that no fix was possible. That is still true of ldk-node's JSON-RPC source, which is now a [limit](../../docs/limits.md). It asks only for `getblock HASH 0`, knows neither
compression nor redirects, and goes on only when the merkle root is right, so no reply that it can read is that block. A block without witnesses would pass, but a Lightning node learns
preimages from those. The mistake was to take another program for no fix.
