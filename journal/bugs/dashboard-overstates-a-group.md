# dashboard-overstates-a-group

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `dashboard_counts_the_copies_that_saving_needs`
- **Tests:** none

## Known issue

The dashboard overstates what a group with `copies = 3`, or with every member down, can still do.

## How it showed

With `copies = 3` and three members it says "Saving goes on if 1 machine fails". With all down it says that rescues are sent. A member that is out of step shows its risks with no mark of doubt.

## Cause

`outlook()` in rpc/dashboard/group.js assumes a majority, and `show_risks` skips the member's check. That is by reading.

## Left to try

No cure has been built. The idea under Cause is untried.
