# histogram-keeps-a-heavy-twin

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `the_fee_histogram_follows_a_lighter_witness`
- **Tests:** `the_fee_histogram_follows_a_lighter_witness`

## How it showed

After a lighter witness had replaced its twin, `mempool.get_fee_histogram` still had 2,372 vbytes for 122.

## Cause

The index ignored the addition of a txid that it already had.

## Fix

It describes such a transaction anew.

## Cost

None was measured.
