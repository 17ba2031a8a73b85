# refusal-of-an-old-rung-raises-the-new-one

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** seed 980034 of [the random histories](../runs/histories.md)
- **Tests:** `the_refusal_of_a_parked_rung_says_nothing_of_the_logged_one`

## How it showed

A group's ladder went from rung 3 to rung 5, with no rival and no block that had passed it over. Rung 3 confirmed, but the builders had been sent nearly three times its fee.

## Cause

A member that was switching branches had parked the call and sent rung 0. The log then moved its ladder to rung 3. A member that is not ready or has not caught up reconciles later, so rung 0 was still its parcel.

The builders refused that, since they held rung 3, and quoted 5,940 sat. The member added the quote to the fee of rung 3, and asked for the first rung that paid 12,323 sat.

## Fix

A ladder heeds the builders only about the rung that it shows.

## Cost

None is known. The reconciliation that is due sends the new rung, and they answer that. The `builder-refused` event of the old rung still names the new one.
