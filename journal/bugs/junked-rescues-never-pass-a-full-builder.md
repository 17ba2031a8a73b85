# junked-rescues-never-pass-a-full-builder

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `a_small_burst_gets_past_a_full_carrier_and_a_full_builder`
- **Tests:** none

## Known issue

Behind a full carrier and a full builder, many rescues never reach a second builder that no courier can reach. Let every builder publish an address.

## How it showed

66 of 150 rescues arrived, and then none in 80 s. 5c6418f6 does the same.

## Cause

Not confirmed. No cure has been tried.
