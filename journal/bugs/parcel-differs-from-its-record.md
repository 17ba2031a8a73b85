# parcel-differs-from-its-record

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `parcel_keeps_an_ancestor_that_has_confirmed_again`, `island_package_is_offered_again_once_its_ancestors_reconfirm`, `package_with_a_confirmed_parent_is_split_and_refused`
- **Tests:** none

## Known issue

It keeps confirmed ancestors, or drops the member that connects it.
