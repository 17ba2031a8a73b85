# leader-floods-a-member-with-one-append

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `entries_are_not_sent_again_and_again_to_a_member_whose_disk_is_slow_to_take_them`

## How it showed

In seeds 300048 and 400160 of `ferro sim tower`, a member had no leader 30 s after the last fault. Its leader had sent it the same append 52 and 227 times, over a limited link. That was 6.7 MB in the second seed, and the heartbeats waited behind it.

## Cause

Until the Raft library knows where a member's log ends, it repeats its append for every answer to a heartbeat. Each read causes a heartbeat, and those answers do not wait for the disk.

## Fix

While an append is unanswered, its repeats go without their entries. If the first was lost, the answer to a repeat has them sent again. In the test, a member with a slow sync got 2 appends in place of 12.

## Cost

An append that is really lost takes one more round trip. Nothing changes on the wire.
