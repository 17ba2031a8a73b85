# carried-refusals-stay-incomplete

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** `delivery_cases.py`, once it judged the refusals that come through carriers
- **Cases:** `every_builders_refusal_for_fee_comes_through_carriers`
- **Tests:** none

## Known issue

Without a courier, the status of a package that every builder refuses may list only some of them. Keep the courier on if you need each builder's quote.

## How it showed

Seeds 7301 to 7400 were run in all four kinds of network. In `courier_off` 7323, 7342, 7380 and 7381, a status had only one or two of three refusals for fee after 30 s. The last three failed again in a second run. A refusal for a lock is missing in the same way, which the judge allows.

In `scarce` 7396 a payment kept a builder's refusal for missing inputs, although its reason had become the floor. That did not repeat, and was not traced.

## Cause

Not traced. By reading, a builder that the carrier does not reach hears of a refused parcel only if another passes it on. That takes a conflict or a quote, and room in a small allowance, and the parcel of 7380 had 55 kB. No cure has been tried.
