# clock-ends-an-acknowledged-package

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `an_acknowledged_package_outlives_an_earlier_abandonment`, `an_acknowledged_package_outlives_an_earlier_abandonment_with_a_later_stamp`, `a_restored_record_with_a_stamp_from_the_future_is_copied`, `one_stamp_does_not_stop_all_submissions`, `an_import_with_the_highest_stamp_cannot_be_abandoned`
- **Tests:** none

## Known issue

An earlier abandonment with a later stamp deletes it everywhere. One extreme stamp stops all calls.
