# group-refuses-what-its-test-allows

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `a_group_tests_a_cheaper_rival_of_a_waiting_record_as_it_judges_it`
- **Tests:** `a_rival_of_a_kept_out_record_gets_the_verdict_of_a_pool_with_room`

## How it showed

- **Steps:** At a gateway, save a transaction of 2,000 sat, which is `waiting`. Test, and then submit, a rival of 1,000 sat.
- **Expected:** The same refusal from both, with a quote, as with room in the pools.
- **Got:** The test says `allowed`. The submission gets `insufficient fee` with no `shortfall_sat`, for which both examples' `rescue` would say "no fee can help". A lone node accepts the same submission.

## Cause

Only a submission was compared with the saved records that the pool lacked, only in a group, and by a rule of its own that had no quote.

## Fix

Tests and submissions share [one function](waiting-record-is-replaced-for-nothing.md), on a lone node and in a group.

## Cost

See that page.
