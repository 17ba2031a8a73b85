# mempoolminfee-is-under-the-real-floor

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** doing a provider's work with Core Lightning
- **Cases:** `payment_at_mempoolminfee_is_accepted`
- **Tests:** `payment_at_mempoolminfee_is_accepted`

## How it showed

A pool was full at 50 sat/vB, and had evicted nothing. `mempoolminfee` said 1, and a payment at 30 was refused. Core Lightning takes its floor from that field.

## Cause

The field gave the pool's floor, which only an eviction raises. A full pool also refuses what it would evict at once.

## Fix

The field is the floor, or what a small payment must pay to be accepted if that is more. At a relay that is the going price at most. The new field `floor` has the old number, and the checks of the floor's own rules read that.

## Cost

The price is for 500 vbytes. A larger payment may have to evict dearer chunks, and gets a quote.

## What was tried

The pool's price of entry alone would have wallets pay for junk that fills a relay and that no builder holds. Going under the floor to the going price would change the field wherever it was already safe to pay.
