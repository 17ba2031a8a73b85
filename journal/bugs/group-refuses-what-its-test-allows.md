# group-refuses-what-its-test-allows

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `a_group_tests_a_cheaper_rival_of_a_waiting_record_as_it_judges_it`
- **Tests:** none

## Known issue

The dry run and the submission differ, and there is no quote.

## How it showed

- **Steps:** At a gateway, save a transaction of 2,000 sat, which is `waiting`. Test, and then submit, a rival of 1,000 sat.
- **Expected:** The same refusal from both, with a quote, as with room in the pools.
- **Got:** The test says `allowed`. The submission gets `insufficient fee` with no `shortfall_sat`, for which both examples' `rescue` would say "no fee can help". A lone node accepts the same submission.

## Cause

`handle_test` never calls `offer_rivals` (`crates/saved/src/calls/mod.rs:155`). That refusal is made without a quote (`calls/unpooled.rs:71`). Lines are those of 5c6418f6.
