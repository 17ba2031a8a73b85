# receipt-under-the-floor-is-missed

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S28
- **Cases:** `lost_hint_leaves_a_holder_uncounted`
- **Tests:** `lost_hint_leaves_a_holder_uncounted`

## Conditions

Rarely, `holding` leaves out a builder that holds a payment although its floor is above that payment's feerate.
It showed for one payment in `gossip+floors` with seed 15000, and for one in `floors` with 18011. The first had entered the builder's pool after a refusal, and the second after that builder's restart. Each was uncounted 12 s later.
How those two hints were lost is not traced. The case loses them with a carrier's restart.

## Cause

This is read from the code. A node asks again after what a builder lacks only if that builder's floor would let it in. So one hint that is lost, or that overtakes an answer, is made good only when the parcel's turn comes.

## Fix

A round also asks after what the builder's floor let in during the last ten seconds, or a restart did, and after what a relative has lifted over that floor in the node's own pool.
Asking after everything that is kept out would be simpler. But with 300 such payments at each of 12,000 nodes, every builder would get a million questions a second.
