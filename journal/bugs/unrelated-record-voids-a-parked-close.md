# unrelated-record-voids-a-parked-close

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `every_parked_close_is_adopted_when_the_majority_is_back`
- **Tests:** `a_parked_call_is_adopted_beside_later_records_that_only_seem_to_share_its_coin`

## How it showed

A group's leader has no majority for a while, and parks 60,000 closes (-20). No two share a coin. When the majority is back, 9 to 13 never reach the log, and the gateway answers -5 for them. Some are dropped, and 4 to 9 stay `parked` at the former leader with no end, while the gateway's `/health` is 200. One call also stayed parked after an outage of 14 s at 3,000 payments a second. It breaks the promise on calls in doubt (a call in doubt is void only if an unknown record bears on it) and the promise on parked calls.

## Cause

`note_contested` in `calls/survey.rs` took whatever the index gave for a rival, though that compares 32-bit tags. The call then ended as superseded. Each member seeds its index differently, so when only the leader had the false match, the member asked for ever. f7429a71 does it too.

## Fix

[A rival is read](../hints.md) before it voids a call. The case passed in one run of an optimized build on two cores. With the debug build it had parked too few closes to prove anything.

## Cost

A read for each candidate.
