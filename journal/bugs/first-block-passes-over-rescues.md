# first-block-passes-over-rescues

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `restarted_builder_passes_over_a_cheap_rescue`, `restarted_builder_passes_over_a_slow_peers_rescue`, `woken_builder_spends_its_wait_on_catching_up`, `restarted_builder_has_its_peers_pools_before_it_makes_a_block`
- **Tests:** `a_builder_reads_its_peers_pools_down_to_what_its_block_holds`, `a_woken_builder_waits_for_pools_only_once_it_has_the_chain`

## How it showed

A restarted builder's first block had 3,000 of its peer's 20,001 transactions, and not a cheap rescue. A woken one that had many blocks to fetch made an empty one.

## Cause

One page counted as a peer's pool, and the wait ran while the builder was still behind the chain.

## Fix

The wait begins when the builder is ready. A pool counts once it has been listed to its end, or to below the price of the next block, and all of that has been fetched and judged.
The limits for silent peers run only while no pool makes progress. A scheduled builder leaves its turn to the next meanwhile.

## Cost

The first block after a start or a pause takes as long as reading a block's worth does, and a hostile outbound peer can make that 30 s. Each pause costs a full sync with every peer.
A rescue that only a silent node has is not waited for beyond 2 s, since that node cannot be told from a dead one.
