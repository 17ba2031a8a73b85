# histogram-ignores-packages

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a check against other programs' public reports
- **Cases:** `histogram_shows_what_packages_pay`
- **Tests:** `histogram_shows_what_packages_pay`, `a_parent_and_its_child_sent_singly_through_a_gateway_are_one_rescue`

## How it showed

380,070 vbytes were to confirm at 50 sat/vB, nearly all in packages. `mempool.get_fee_histogram` showed 96% of them at 0, and the children at 3,000. A wallet that prices by depth paid too little.

## Cause

Each transaction counted at its own feerate.

## Fix

The server [orders its own copy of each cluster](../../crates/electrum/src/index/histogram.rs), and counts chunks. It does so on request, one at a time, and keeps the result for 5 µs for each pooled transaction.

Asking the node for its diagram would let strangers keep its main loop busy, and would leave out what a full pool keeps out. Keeping chunks up to date in the index would need a table of every input's parent, whether or not anybody asks.

## Cost

With 200,000 pooled transactions, the histogram can be a second older than the index.
