# one-pin-starves-all-repeats

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise, security
- **Found by:** the model review of 33d1d67
- **Cases:** `pinned_package_starves_the_repeats_of_all_others`
- **Tests:** `a_pin_that_keeps_changing_does_not_starve_another_parcel`, `large_parcels_that_stay_pinned_do_not_hold_up_the_checks_of_the_others`

## How it showed

While a counterparty kept bumping its pin on one large package, no cheaper package of that node was offered again.

## Cause

The budget for repeats was spent strictly best first, and the pinned parcel was back at the front whenever there was any.

## Fix

Half of the bytes go to the best parcel, and half to each in turn. Checks and second offers take turns too.

At first they shared one budget, and each round offers a refused parcel again. Ten large ones that merely stayed pinned cut the checks of all others to a third. Checks now have a budget of their own.

## Cost

When the budget is short, the best parcel gets half of what it got. A courier may send a builder 96 KiB/s of checks beside as much of refused offers.
