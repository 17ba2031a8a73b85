# refusals-of-large-packages-expire

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for refusal-expires-among-many-packages
- **Cases:** none
- **Tests:** `the_refusals_of_a_hundred_large_parcels_stay_shown`, `the_refusals_of_a_hundred_small_parcels_stay_shown`, `a_refusal_stays_with_its_age_until_the_builder_answers_anew`

## How it showed

When over about 1 MB of a node's packages are pinned at a builder, their statuses leave it out of `refusing` for part of the time, so the wallet sees no quote. The packages are still offered. Take a builder that is in neither `holding` nor `refusing` as one that may lack the package, and ask again.

## How it showed

100 packages of 20 kB were pinned at both builders, with no fault and no other load. From 13 s on, only 48 to 62 of them named both in `refusing`. It is the same at bce0f29.
200 of 5 kB among 12,000 better ones dipped once, to 193. With 2 kB each, all stayed. In the test, as few as 46 of 100 show their refusal.

## Cause

A refusal expires after 12 s, and only a whole second offer renews it. Second offers stop while refused ones exceed 96 KiB a second, which is about 1.1 MB in that time.

## Considered

No cure has been built. The courier could keep a refusal while checks say that the parcel is lacking and no notice has come. But that alone would keep refusals that are no longer true.
A builder watches only the conflicts and missing parents that it named. A refusal that names neither is not watched at all. And in a trial, a new child of the pin raised the shortfall from 49,192 to 119,192 sat with no notice: only a second offer showed it.
The builder would have to watch all that a quote depends on, and say that it does, which changes the protocol.

A larger budget only moves the limit, and lets a rival's bump loop make a node send more.

## Fix

The status keeps each builder's last refusal, also across a lost link, and gives its `age_s`. So an old quote is shown as old. Only one that has been renewed in 12 s can raise a ladder.
