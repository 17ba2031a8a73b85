# refilled-member-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `a_member_that_is_refilled_hands_in_no_firing_of_a_disarmed_record`

## How it showed

`abandonarmed` took effect while one member was away, and a listing showed nothing. A second later, both records were saved again.

## Cause

That member had fired them, and then caught up by a snapshot. Only the entry that removes a row ended such firings. The call also writes tombstones for absent members, but left out any txid that had a record of any kind, such as an earlier abandonment.

## Fix

A row that a snapshot removes ends its parked firing too. A tombstone is left out only for a record that is live.

## Cost

The member may tell `ended` for a firing that its group has adopted meanwhile. A refill ends with `missed`.
