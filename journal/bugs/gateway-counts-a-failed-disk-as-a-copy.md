# gateway-counts-a-failed-disk-as-a-copy

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent attempt to break the fixes of monitors
- **Cases:** `gateway_is_not_healthy_while_too_few_disks_take_copies`
- **Tests:** `gateway_is_not_healthy_while_too_few_disks_take_copies`

## How it showed

With `copies = 3` and one follower whose writes failed, every package got -20 and the gateway's `/health` was 200.

## Cause

It counted the members that were linked.

## Fix

It counts those that are linked and report no failing disk.

## Cost

None.
