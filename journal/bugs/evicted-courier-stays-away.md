# evicted-courier-stays-away

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `evicted_courier_stays_away_for_a_minute`
- **Tests:** `an_evicted_courier_with_a_parcel_is_back_within_seconds`

## How it showed

A short flood of links evicted a courier, and its package arrived a minute after its pin had gone.

## Cause

An evicted courier waited 60 s, unless it was given a new parcel.

## Fix

It waits 5 s while it has any parcel.

## Cost

If more couriers have parcels than a builder has places, they evict each other every 5 s.
