# receipt-under-the-floor-is-missed

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S28
- **Cases:** `lost_hint_leaves_a_holder_uncounted`
- **Tests:** `lost_hint_leaves_a_holder_uncounted`

## Known issue

Rarely, `holding` leaves out a builder that holds a payment although its floor is above that payment's feerate. The builder does have it, so raise the fee only if you need the next block.

## Conditions

It showed for one payment in `gossip+floors` with seed 15000, and for one in `floors` with 18011. The first had entered the builder's pool after a refusal, and the second after that builder's restart. Each was uncounted 12 s later.
How those two hints were lost is not traced. The case loses them with a carrier's restart.

## Cause

This is read from the code. A node asks again after what a builder lacks only if that builder's floor would let it in. So one hint that is lost, or that overtakes an answer, is made good only when the parcel's turn comes.
