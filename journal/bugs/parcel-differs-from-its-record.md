# parcel-differs-from-its-record

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `parcel_keeps_an_ancestor_that_has_confirmed_again`, `island_package_is_offered_again_once_its_ancestors_reconfirm`, `package_with_a_confirmed_parent_is_split_and_refused`
- **Tests:** `a_parcel_sheds_an_ancestor_that_has_confirmed_again`, `children_of_a_confirmed_member_pay_for_each_other_but_do_not_wait_for_each_other`

## How it showed

Builders refused for good a package that they would have taken. It was too large with ancestors that had confirmed again, or it fell into parts that could not pay for each other.

## Cause

A parcel counted as up to date if it had all that was unconfirmed, and it never had a confirmed member.

## Fix

Each look works the parcel out afresh. If it differs it is replaced, and its refusals are void. It has the confirmed members if the rest is not connected without them. A builder that refuses such a package whole tries its parts too.

## Cost

Those members' bytes, and a question to the chain for each member of a refused package that has several childless ones.
