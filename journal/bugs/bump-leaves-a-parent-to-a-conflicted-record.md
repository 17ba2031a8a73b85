# bump-leaves-a-parent-to-a-conflicted-record

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** seed 732005 of [the random histories](../runs/histories.md)
- **Cases:** none
- **Tests:** `a_parent_that_a_bump_has_left_outlasts_a_conflicted_record_that_has_it_too`

## How it showed

A parent is saved twice, with two children. A block conflicts the second record, and the parent goes on as its remainder. A bump then beats the first record's child. The wallet abandons the second child, and the parent is no longer saved, although the first record left it.

## Cause

The bump saved no remainder, since the parent had one. But that one was tied to the conflicted record, and ends with it.

## Fix

The bump's remainder takes the place of a copy that is tied to another record.
