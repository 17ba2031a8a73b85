# listing-ends-early

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `a_listing_does_not_end_early`
- **Tests:** `a_listing_goes_on_although_its_whole_page_has_changed`

## How it showed

A page whose records had all changed during the walk was empty and had no `next`, with 40,000 records to come.

## Cause

`next` was the cursor of the last record that was still there.

## Fix

It is the cursor of the last record that the walk found.

## Cost

None. A page can still be empty.
