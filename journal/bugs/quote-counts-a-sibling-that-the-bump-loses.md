# quote-counts-a-sibling-that-the-bump-loses

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `the_quote_of_an_evicted_package_with_a_sibling_is_exact`
- **Tests:** none

## Known issue

A wallet pays the quote, and is refused.

## How it showed

- **Steps:** Save [P, C1] and [P, C2], where C2 pays most of P's cost. Fill the pool until all are evicted. Read C1's status, and submit P with C1 raised by its quote.
- **Expected:** It is accepted, as it is without C2.
- **Got:** The quote is 7,883 sat. That bump is refused, and lacks 12,690 more. `testmempoolaccept` gives such wrong quotes too, at relays, builders and members.

## Cause

The quote counts C2's fee. For the bump, `paying_siblings` also brings in the old C1, which the bump double-spends (`crates/saved/src/siblings.rs:42`). So the try with siblings fails as a conflict, and only the try without them counts (`crates/pool/src/admission/going_price.rs:72`). Lines are those of 5c6418f6.
