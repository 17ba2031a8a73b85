# returned-builder-is-not-counted

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_builder_that_was_long_away_soon_counts_as_holding_a_confirmed_package`

## How it showed

`delivery_model.py --seeds 35018 35018 ordinary` failed in every run. A builder had been cut off for 14 s. For 25 s after it was back, the status of a confirmed package left it out of `holding`.

## Cause

A confirmed package counts the tips that the courier's links show. With no open parcel, a link that keeps failing waits up to 30 s between dials.

## Fix

Asking for such a status cuts that wait to two seconds, as an open parcel does.

## Cost

A node whose wallet polls a confirmed package dials a builder that is down every two seconds.
