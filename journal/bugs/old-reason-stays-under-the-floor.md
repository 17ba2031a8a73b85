# old-reason-stays-under-the-floor

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** `delivery_cases.py`, in 4 of 400 new histories
- **Cases:** `refusal_of_an_old_tip_stays_under_the_floor`
- **Tests:** `refusal_of_an_old_tip_stays_under_the_floor`

## Known issue

While a transaction pays less than a builder's floor, `getpackagestatus` can go on showing that builder's earlier reason for refusing it, such as a missing input. Check the refusal's age, and compare your feerate with `goingprice`.

## Conditions

A builder refuses a payment, or a package that carriers bring, because it lacks a block. Its floor then rises over the transaction before that is sent again. The builder does still refuse it, and only the reason is out of date.

## Cause

This is read from the code. Nothing is carried again to a builder whose floor keeps it out, and a refusal stays until its builder gives a newer answer. Only the courier now and then offers a package in spite of the floor.

## Left to try

It was found in the last checks, and no fix was tried. Once a builder's tip has changed, what it refused for another reason than its floor could be sent once more, whatever it pays.
