# quote-counts-a-sibling-that-the-bump-loses

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `the_quote_of_an_evicted_package_with_a_sibling_is_exact`
- **Tests:** `a_bump_of_one_kept_out_child_keeps_the_help_of_the_other`

## How it showed

- **Steps:** Save [P, C1] and [P, C2], where C2 pays most of P's cost. Fill the pool until all are evicted. Read C1's status, and submit P with C1 raised by its quote.
- **Expected:** It is accepted, as it is without C2.
- **Got:** The quote is 7,883 sat. That bump is refused, and lacks 12,690 more. `testmempoolaccept` gives such wrong quotes too, at relays, builders and members.

## Cause

The quote counted C2's fee. For the bump, the node also brought in the old C1 as a sibling, although the bump double-spends it. So the try with siblings failed as a conflict, and only the try without them counted.

## Fix

Siblings that conflict with the package or with a later sibling are left out, with their descendants. That holds for packages, ladders and statuses.

## Cost

None is known.
