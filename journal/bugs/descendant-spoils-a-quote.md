# descendant-spoils-a-quote

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `quote_is_exact_with_a_sibling_and_a_descendant`
- **Tests:** `quote_is_exact_with_a_sibling_and_a_descendant`

## How it showed

Save [P, C, S], where the sibling S helps to pay for P. Save a child of C, and fill the pool until all are evicted. The quote for [P, C] was 3,121 sat, where 2,501 would do. One run had four such quotes in 3,384.

## Cause

The saved relatives that help to pay included C's child. So C was not childless, and that verdict had no quote. What was left was the quote without any help.

## Fix

A quote is for a bump, and a bump loses its descendants. So the package is also judged with its siblings alone, and the lowest quote is given. The descendants still count in a last try, since they may pay for the package as it is.

## Cost

One more verdict, only for a refused package that has both a sibling and a descendant outside the pool (reasoned).
