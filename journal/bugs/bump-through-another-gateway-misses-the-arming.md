# bump-through-another-gateway-misses-the-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a search for variants of [a batch's bump](batchs-bump-misses-its-own-arming.md)
- **Cases:** `ladder_that_was_armed_through_another_gateway_does_not_outbid_its_bump`
- **Tests:** `a_bump_is_void_until_its_router_has_heard_of_the_arming`

## How it showed

A wallet armed a ladder through one gateway, and at once bumped it for 3,000 sat through another. Both calls succeeded, and the ladder later outbid the bump.

## Cause

A gateway hears of other gateways' entries every 50 ms. So the bump's `after` was from before the arming, and it counted as a call that had been held up on its way. Such a call is void if it meets a later record, and is sent again. But if it met a later armed row, it was saved and merely ended nothing.

## Fix

The leader remembers what its latest armings have at stake (`crates/saved/src/calls/member/armings.rs`). A wallet's call that spends one of those coins without knowing of the arming is void, so its gateway sends it again.

Looking the rows up in the table was considered. That reads the disk for each call, and misses a row that has yet to listen for its coins.

## Cost

Up to 131,072 stakes in a leader's memory, about 20 MB. A call that spends another output of the same missing parent may be sent twice.
