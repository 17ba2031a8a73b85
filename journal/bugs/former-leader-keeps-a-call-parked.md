# former-leader-keeps-a-call-parked

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the gateway's wide fault test
- **Cases:** none
- **Tests:** `gateways_keep_their_promises_with_wrong_clocks_large_records_and_reorganizations`

## How it showed

A group did not come to rest within 120 s of its last fault. On crowded cores, seven runs of eight stalled. Each of the four that were examined had one follower with a call parked for good, and a restart cleared it.

## Cause

It came with the fix of [ladder-in-doubt-ends-its-acknowledged-bump](ladder-in-doubt-ends-its-acknowledged-bump.md), and was in no release. A leader remembers which of its proposals were never acknowledged, and lets a parked bump end one of those. It still ruled so as a follower. Its successor ruled otherwise, and a leader never answers, since all members must rule alike.

## Fix

That memory counts only while the member leads. Eight crowded runs of eight then passed.

## Cost

After a change of leader, such a bump is void. Its wallet had got -20.
