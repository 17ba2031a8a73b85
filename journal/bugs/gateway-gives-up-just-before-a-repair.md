# gateway-gives-up-just-before-a-repair

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_parent_is_paired_with_its_child_by_the_next_leader`

## How it showed

[Under load](../runs/gateway.md#under-load), with one node failing at a time, 2 of 171,000 calls got -28, and so the run failed.

## Cause

"Missing inputs" is not believed while every node on the tip has missed some acknowledged change, since that may be the parent. The gateway answered -28 at once, although a repair or the next node to get the block ends that state within moments.

## Fix

It waits up to twice the allowed silence for a node on the tip that has all that was acknowledged before the call, and asks again. What a node has missed since then does not count.

## Cost

Such a call, and the reply to the rest of its batch, can take 2 s longer. The rest is saved and sent at once.
The answer is still -28 if the only node that had everything fails while both others are being refilled, since the parent may be on that one alone.
