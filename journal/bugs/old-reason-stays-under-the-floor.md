# old-reason-stays-under-the-floor

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** `delivery_model.py`, in 4 of 400 new histories
- **Cases:** `refusal_of_an_old_tip_stays_under_the_floor`
- **Tests:** `refusal_of_an_old_tip_stays_under_the_floor`

## Conditions

A builder refuses a payment, or a package that carriers bring, because it lacks a block. Its floor then rises over the transaction before that is sent again. The builder does still refuse it, and only the reason is out of date.

## Cause

This is read from the code. Nothing is carried again to a builder whose floor keeps it out, and a refusal stays until its builder gives a newer answer. Only the courier now and then offers a package in spite of the floor.

## Fix

For 14 s after a builder names a new tip, each round sends it up to 16 parcels that it had refused for a missing input or a lock, whatever they pay. So a node with more than about 60 such parcels needs further blocks to renew them all.
The case, which had failed 6 of 6 runs, passed 5 of 5, and each of the four histories passed once. The fix came after the closing runs.
