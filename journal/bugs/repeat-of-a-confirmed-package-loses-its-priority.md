# repeat-of-a-confirmed-package-loses-its-priority

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the code
- **Cases:** none
- **Tests:** `a_repeat_of_a_confirmed_package_keeps_its_priority`

## How it showed

A wallet repeated a package that had confirmed. Its record was saved with priority 0, so after a reorganization it would be the last in every queue, whatever it paid.

## Cause

The priority is the feerate of the package's worst chunk in the pool, and confirmed transactions have none.

## Fix

Such a repeat keeps the priority of the record that it repeats.

## Cost

None. A package that a node first hears of when it has confirmed still gets 0 there, since the node has never judged its fee.
