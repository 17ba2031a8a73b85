# restarted-builder-prices-an-empty-pool

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a search through other programs' public reports
- **Cases:** `estimate_does_not_collapse_while_a_builder_refills`, `far_estimate_does_not_collapse_while_a_builder_refills`, `restarted_builder_gives_no_estimate_from_its_empty_pool`
- **Tests:** `estimate_does_not_collapse_while_a_builder_refills`, `a_refilling_builder_keeps_its_last_prices`

## How it showed

Four blocks of 50 sat/vB waited, and the only builder restarted. For half a second its relay gave 1 sat/vB for the next block. With nine blocks waiting, a target of six stayed at 1 for 3.5 s. ldk-node keeps an estimate for ten minutes.

## Cause

A pool starts empty. The builder waited for its peers' pools before it made a block, but signed and gave prices at once.

## Fix

A heartbeat says how far the pool has refilled: partly, as far as the next block, or wholly. A listener raises a partial report to that builder's last whole one. It keeps the price of the next block only on the same tip, and otherwise counts no report.
The builder's own estimate goes by the other builders meanwhile. A node that has nothing to go by holds the call for up to 10 s, and then answers -28.
At first it answered -28 at once. `ferro faucet` then failed right after `ferro status --wait`, which the test of TLS showed.

Two simpler ways were rejected. A builder could call itself unready meanwhile, but relays' readiness and delivery wait for that word. And the wait before the first block covers only one block's worth, so far targets would still collapse.

## Cost

Estimates at a lone builder wait for 2 s after a start, and for far targets until half of its peers' pools have been read, or 30 s more. A pause keeps the pool, so it changes no report.
