# courier-jams-a-slow-uplink

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `one_large_package_does_not_fill_an_uplink_for_good`, `large_packages_cross_a_slow_uplink`
- **Tests:** `a_large_parcel_crosses_a_slow_uplink_once_for_each_builder`, `one_copy_of_each_gets_out_first_and_a_small_rescue_overtakes_the_others`, `a_fast_uplink_is_soon_used_although_some_builders_are_silent`, `a_large_parcel_that_stays_pinned_is_seldom_sent_again`

## How it showed

With 40 builders and an uplink of 10 Mbit/s, one package of 380 kB filled that link for good. Eight such packages did not arrive, and nor did a small rescue behind them.

## Cause

Forty copies shared the uplink, so none was answered within a second. Each link then counted as silent and was replaced, and its copy began again.

## Fix

Offers of over 4 KiB [take turns](../../crates/delivery/src/courier/uplink.rs) in one window for all builders. It starts at 640 KiB, and grows while answers are quick.
Every other turn goes round the parcels, so one copy of each gets out early. A builder that waits for its turn is asked meanwhile, and is sent nothing if gossip has reached it.
A link with a large offer may be silent for longer, the more so while no builder answers. A large parcel that stays pinned is repeated to a builder at 4 KiB a second, or once a minute.

Progress is inferred from the builders' answers. Asking the kernel what has been acknowledged was not tried, since the simulator could not do the same.

## Cost

By reasoning, the first large parcel on a fast uplink takes up to five round trips to leave for 40 builders, where it took one. If every builder takes seconds to judge an offer, the window does not grow, and carriers and gossip do more of the work.
If strangers have pushed out a builder's watch, a large parcel whose pin has gone can wait a minute for its next offer. Parcels of up to 4 KiB take no turns, so a herd of those still costs a copy for each builder.
