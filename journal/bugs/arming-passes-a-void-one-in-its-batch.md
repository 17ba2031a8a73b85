# arming-passes-a-void-one-in-its-batch

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a reading for [random batches](../batches.md)
- **Cases:** `batch_arms_a_ladder_again_and_again`
- **Tests:** `batch_arms_a_ladder_again_and_again`

## How it showed

A batch at a gateway armed one ladder with 50, 90 and again 50 blocks. The last call got -20, and the ladder kept 90.

## Cause

The second call was void, since its `after` did not cover the first. The third went on and took effect, as a repeat of the first. When both were sent again, the third was in doubt, and so could not be given a higher `after`.

## Fix

A void arming halts the rest of its batch, as a void submission does.

## Cost

None.
