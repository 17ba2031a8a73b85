# import-weakens-a-package

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_payment_does_not_take_the_courier_from_an_acknowledged_package`, `imported_payment_does_not_weaken_a_package`
- **Tests:** `a_package_stays_one_when_a_later_payment_of_it_is_imported`

## How it showed

A repair or an import turned an acknowledged package into a payment: no courier, and 24 blocks for 144.

## Cause

An import with a later stamp replaced the whole record, and the digests did not cover its kind.

## Fix

An import is merged with the copy that the node has, and a package stays one in either order. The kind is part of the version that nodes compare.

## Cost

An old backup of a package makes a later payment of the same transaction a package again.
