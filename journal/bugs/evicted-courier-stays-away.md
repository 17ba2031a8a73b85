# evicted-courier-stays-away

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `evicted_courier_stays_away_for_a_minute`
- **Tests:** none

## Known issue

For a minute, with a parcel to deliver.
