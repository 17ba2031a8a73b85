# carried-refusals-stay-incomplete

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** `delivery_model.py`, once it judged the refusals that come through carriers
- **Cases:** `every_builders_refusal_for_fee_comes_through_carriers`
- **Tests:** none

## Known issue

Without a courier, the status of a package that every builder refuses may list only some of them. Keep the courier on if you need each builder's quote.

## How it showed

Seeds 7301 to 7400 were run in all four kinds of network. In `courier_off` 7323, 7342, 7380 and 7381, a status had only one or two of three refusals for fee after 30 s. The last three failed again in a second run. A refusal for a lock is missing in the same way, which the judge allows.

In `scarce` 7396 a payment kept a builder's refusal for missing inputs, although its reason had become the floor. That did not repeat, and was not traced.

## Cause

A builder that no carrier reaches hears of a refused parcel only if another passes it on. The repeats of a large parcel come as junk, which was never passed on, and a carrier without a courier gave each to its nearest builder, whichever was wanted.

Both are changed: a wanted builder comes first, and junk that is only for others may have half of that allowance. Seeds 9, 19 and 7380 then passed once each, where they had just failed. f7429a71 passed two of them in the same run, so one pass proves little, and the bug stays open until more seeds have been run.
