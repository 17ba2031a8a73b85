# payments-are-late-on-the-small-side-of-a-split

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as B3 and S29 in `island`
- **Cases:** `payments_are_late_at_the_one_builder_that_is_left`
- **Tests:** `payments_are_late_at_the_one_builder_that_is_left`, `payments_go_straight_to_the_one_builder_that_is_left_once_some_have_failed`

## Conditions

The node takes 40 payments a second or more. Only carriers and couriers lead to the builders, of which fewer than half can be reached. In the promise check, 9 payments took up to 12 s.

## Cause

This is read from the code. A carrier counts as failed unless most builders answer, so the node goes back and forth between the good one and the silent one. What went to the silent one is not sent again, since retries
for the lost builders have spent the budget. Nor does most of it go by courier, since the builder that is left does sign for other payments.

## What has been tried

A carrier through which some builder has answered is kept, unless one of the others has signed for anything meanwhile. We took that for a cure, but the unchanged case still failed in 2 of 16 runs on two cores each, with 6 and 8 of its 1,000 payments late.

## Fix

The code had two more causes. A carrier gives a payment to one builder, and for 14 s still counts those that are gone. So the good carrier failed two times of three, and was blamed. And the carrier that had just failed could be chosen again.

While most builders sign for nothing, a node now has its payments and questions given to each builder. It also chooses another carrier than the last. The unchanged case then passed 32 of 32 runs, four at a time on six busy cores.
