# dearer-record-is-forgotten

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_record_is_remembered_for_as_long_as_the_later_ones_pay_less`

## How it showed

A ladder replaced a package, and was itself replaced by 65 cheaper ladders. An old backup then brought the package back. With packages of 90 KB, three were enough.

## Cause

A node forgot a [superseded record](replaced-package-comes-back.md) once 64 later ones had the same outside coins, taking those to end all that it had. They need not.
A ladder ends others at its dearest rung and is ended at its cheapest, so fees can fall. And a package with another parent does not end a lone child of the first.

## Fix

Only the later records that spend the very same coins, and pay no less, count toward forgetting one. The others count toward a bound that is four times as high.

## Cost

Eight bytes more memory for each record. A loop of bumps whose parents change keeps up to 256 records, or about 1 MiB. A node of an earlier version forgets sooner, so until it is upgraded a gateway keeps copying such records to it. [Beyond that](forgotten-package-comes-back.md) a record is still forgotten.
