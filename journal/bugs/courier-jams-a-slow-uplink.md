# courier-jams-a-slow-uplink

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `one_large_package_does_not_fill_an_uplink_for_good`, `large_packages_cross_a_slow_uplink`
- **Tests:** `a_large_parcel_crosses_a_slow_uplink_once_for_each_builder`, `one_copy_of_each_gets_out_first_and_a_small_rescue_overtakes_the_others`, `a_fast_uplink_is_soon_used_although_some_builders_are_silent`, `a_large_parcel_that_stays_pinned_is_seldom_sent_again`, `strangers_questions_do_not_delay_a_large_parcel_whose_pin_goes`, `strangers_refused_offers_do_not_delay_a_large_parcel_whose_pin_goes`, `a_large_parcel_does_not_wait_for_a_hint_that_may_not_come`, `each_promised_hint_is_given_or_still_watched_for`

## How it showed

With 40 builders and an uplink of 10 Mbit/s, one package of 380 kB filled that link for good. Eight such packages did not arrive, and nor did a small rescue behind them.

## Cause

Forty copies shared the uplink, so none was answered within a second. Each link then counted as silent and was replaced, and its copy began again.

## Fix

Offers of over 4 KiB [take turns](../../crates/delivery/src/courier/uplink.rs) in one window for all builders. It starts at 640 KiB, and grows while answers are quick.
Every other turn goes round the parcels, so one copy of each gets out early. A builder that waits for its turn is asked meanwhile, and is sent nothing if gossip has reached it.
A link with a large offer may be silent for longer, the more so while no builder answers.

A large parcel that stays pinned is repeated to a builder at 4 KiB a second, or once a minute, but only while a hint is sure to tell when the pin goes. That means that it was refused for not covering its conflicts' fees, and on the courier's own link. The builder [keeps such watches apart](../../crates/delivery/src/endpoint/watches.rs), and gives a hint for any that is pushed out. Every other refusal is tried again each round.

The first version failed in two ways:

- It trusted every hint. Strangers' questions could push a watch out in silence, a carrier could lose a hint, and some refusals end with none. A freed parcel then waited for up to a minute.
- At 1 Mbit/s it made 280 dials where 40 would do. A slow answer never lengthened the time for which an offer keeps its place in the window, so more were let in than the uplink could carry. Checks to the other builders waited behind them, and those links counted as silent. Now slow answers lengthen that time, and a check is given twice what the last large offer took, until any check is answered within a second. The test counts 40 offers and 40 dials at 10, 5, 2 and 1 Mbit/s.

Progress is inferred from the builders' answers. Asking the kernel what has been acknowledged was not tried, since the simulator could not do the same.

## Cost

By reasoning, the first large parcel on a fast uplink takes up to five round trips to leave for 40 builders, where it took one. If every builder takes seconds to judge an offer, the window does not grow, and carriers and gossip do more of the work.
A builder keeps up to 131,072 more watches. Strangers can still push one out with large offers that are outbid, and its sender then makes one vain offer. A builder that is flooded with waste may pause the link for any vain large offer, as it could before this fix, when one came each round. A test with 4,375 wasteful links saw such a pause of over 30 s. How late that makes a parcel that is freed meanwhile was not measured.
While large offers take over 2.5 s and no check is quick, a cut link is noticed after twice that time, not after 5 s. At 1 Mbit/s the window holds about six seconds of the largest offers, and a rescue can wait behind those.
Parcels of up to 4 KiB take no turns, so a herd of those still costs a copy for each builder.
