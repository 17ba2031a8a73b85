# one-wrong-clock-stops-blocks

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `one_builders_wrong_clock_stops_submitblock_everywhere`
- **Tests:** `another_builders_wrong_clock_stops_no_blocks`

## How it showed

After twelve blocks by a builder whose clock was a day ahead, the other refused its own draft as `time-too-new`. With a clock past 2106 the chain stopped for good.

## Cause

A block must be dated after the median time, and a builder signed nothing over two hours ahead of its clock. Nothing kept the median from reaching the last timestamp that there is.

## Fix

A builder always signs a block that is one second past the median. After 4,000,000,000 that is the only valid timestamp, which leaves room for 290 million more blocks.
The rule reads no clock, so skewed clocks still cannot split the network.

## Cost

One more rule of validity, which no chain with true dates breaks before 2096. A wrong clock can still end time locks early.
