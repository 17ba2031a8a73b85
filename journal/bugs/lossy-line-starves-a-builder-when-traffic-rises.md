# lossy-line-starves-a-builder-when-traffic-rises

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of the fix of [lossy-line-starves-a-builder](lossy-line-starves-a-builder.md), with changing loads
- **Cases:** `builder_on_a_lossy_line_keeps_up_when_the_traffic_rises`
- **Tests:** none

## Known issue

If a builder's line begins to lose packets at random while traffic is light, the builder can get only about 400 payments a second for as long as the losses last.

## How it showed

A payment must reach 95% of the builders within ten seconds. One builder of ten lost 6% of its packets at 400 payments a second, and its window shrank to 16 KiB. Then the traffic rose to 1,200 a second. After 33 s it held 18,801 where a fellow held 45,390, and its window had not moved. In two runs of the case it lacked 92 and 95 of 180 sampled payments that were over 10 s old.

It kept up when the losses began at 750 or 1,200 a second. At 20 and 150 a second it did not narrow until the rise, and kept up too. Rescues were not timed.

## Cause

By the code: losses count as random only once the traffic is a third under the most that was seen since they began (`Line::end_span` in `relay/src/congestion.rs`). If the least window carries about all that there was, narrowing takes no third away. That window then keeps the traffic from ever setting a higher mark, and nothing tries a wider one while losses go on.

This is a form of the older bug that its fix does not reach.
