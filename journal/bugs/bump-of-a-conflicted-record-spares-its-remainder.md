# bump-of-a-conflicted-record-spares-its-remainder

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seed 980031 of [the random histories](../runs/histories.md)
- **Cases:** `bump_of_a_conflicted_record_ends_what_it_beats_in_the_remainder`
- **Tests:** `a_bump_of_a_conflicted_record_ends_what_it_beats_in_the_remainder`

## How it showed

A block takes a child's coin, and its parent goes on as a remainder. A bump spends the parent's coin and another of the child's. The record is told as superseded, but the beaten parent stays `waiting`, and could confirm if the bump were evicted. f7429a71 does the same.

## Cause

`Survey::find_rivals` ends a superseded record's remainders only if that record is open. Otherwise each is judged alone, and to the remainder the child's coin is an added one.

## Fix

A bump ends what it beats in the remainders of every record that it supersedes.

## Cost

One more lookup for each settled record that a bump ends.
