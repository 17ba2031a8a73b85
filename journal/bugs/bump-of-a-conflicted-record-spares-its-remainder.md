# bump-of-a-conflicted-record-spares-its-remainder

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seed 980031 of [the random histories](../runs/histories.md)
- **Cases:** `bump_of_a_conflicted_record_ends_what_it_beats_in_the_remainder`
- **Tests:** none

## Known issue

If a block has conflicted a package, a bump that also spends a coin of its dead member ends the package, but a member that it beats is still offered. Abandon that member.

## How it showed

A block takes a child's coin, and its parent goes on as a remainder. A bump spends the parent's coin and another of the child's. The record is told as superseded, but the beaten parent stays `waiting`, and could confirm if the bump were evicted. f7429a71 does the same.

## Cause

`Survey::find_rivals` ends a superseded record's remainders only if that record is open. Otherwise each is judged alone, and to the remainder the child's coin is an added one.

## What would fix it

To call `end_remainders` for a conflicted record too. That was not tried.
