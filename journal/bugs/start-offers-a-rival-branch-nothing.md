# start-offers-a-rival-branch-nothing

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_relay_that_meets_the_tied_branch_while_it_starts_offers_it_the_rescue_too`

## How it showed

[A restarted relay offers its confirmed rescues to a builder on a rival branch](restart-forgets-rescues-for-a-rival-branch.md). If it heard of that branch before it was ready, as it does once the partition has healed, it offered nothing.

## Cause

It picked the records in the very turn in which its start ended. None had had its look, so none was known to be settled, and the one offer of each start was used up.
Builders that lag would have met the same at a watchtower that needs over ten seconds for its looks.

## Fix

The records are [picked](../../crates/saved/src/resending.rs) once none is due for a look. A second cause for offering no longer cuts the first short.

## Cost

After a start those offers wait for every record's look.
