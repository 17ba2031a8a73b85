# abandoned-ladder-ends-another-fired-record

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data, wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `abandoning_a_firing_ladder_ends_no_other_record`
- **Tests:** `abandoning_a_ladder_ends_no_other_record_that_a_member_has_just_fired`, `abandoning_a_firing_ladder_ends_no_other_record`

## How it showed

In a group, a justice was armed alone, and again as a ladder's first rung. The ladder was abandoned just as both fired. The package was ended too, and then showed as `armed` for good.

## Cause

An abandoned row was named by its first rung, and the first parked record with that txid was ended. The other row was marked as fired, and so did not fire again.

## Fix

Only the row's own record, or a remainder of that, is ended. And a fired row whose record has gone without a later call fires again.

## Cost

None.
