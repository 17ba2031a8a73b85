# arming-without-room-for-its-ancestors-sleeps

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's reading of [the cure for a full quota](kept-ancestors-refuse-a-slots-next-state.md)
- **Cases:** `a_close_that_is_armed_at_a_full_quota_outlasts_its_fee_coins_eviction`
- **Tests:** none

## Known issue

At a full armed quota, or a half-full one if they are over 2 KiB, a record keeps no copy of its fee coin's pooled ancestors, and does not fire once those are evicted. Submit an unconfirmed fee coin's transaction to the same node.

## How it showed

A slot's next state was armed at a full node, with a fee coin that was only pooled. Fees rose, the lock ended, and the close stayed armed, with no warning. It is what is left of [an earlier bug](justice-sleeps-once-its-pooled-fee-coin-is-evicted.md).

## Cause

The node must take that state, or its wallet could not revoke the last, and it must charge every byte. So it leaves the copies out.

## Left to try

Keep one copy of an ancestor for all of an owner's rows, in the room that bumps have beyond the quota, and drop it once it is buried. List as at risk a record that lacks only a parent which it did not await.
