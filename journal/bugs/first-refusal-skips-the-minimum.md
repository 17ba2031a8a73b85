# first-refusal-skips-the-minimum

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seed 9201 of [the promise check](../runs/feed-and-retries.md), in `mixed`
- **Cases:** `rival_under_the_minimum_is_told_so_after_a_start`
- **Tests:** none

## Known issue

Just after a start, a rival of a saved package can be refused with `insufficient fee` where `min relay fee not met` should come first. Go by its quote.

## How it showed

A relay was killed and started 60 times, and five rivals of 10 sat were submitted each time. Five answers of 300 had the later reason, and seven with f7429a71. In the promise check's history, the quote was still exact.

## Cause

By the code: while a record is yet to be judged, its rival also meets the pool of `outside/roomy.rs`, which has no minimum feerate. That pool's refusal is given in place of the node's own.

## What would fix it

To keep the node's own reason where it is the earlier one, with the higher quote. That was not tried.
