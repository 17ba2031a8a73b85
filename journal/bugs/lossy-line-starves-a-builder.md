# lossy-line-starves-a-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `builder_on_a_lossy_line_keeps_up`
- **Tests:** `losses_that_go_on_with_half_the_traffic_are_random_unless_there_is_a_queue_or_the_way_out_is_full`

## How it showed

A builder's line loses packets at random, and has room to spare. The builder logs that its network is full, and takes only 300 to 600 payments a second for as long as the loss lasts. With 6% loss at 1,200 a second it held 14,114 of 42,000 after 35 s, and lacked 162 of 300 sampled payments that were over 10 s old. All of them would make the next block. With 3.5% at 2,000 a second it held 17,315 of 58,000. It breaks the promise on the ten seconds with under 20 builders, or when three of 40 have such a line.

## Cause

Resent and reordered segments counted as proof of a full network. The window then shrank to 16 KiB, and nothing asked whether that had lessened the losses.

## Fix

A full line loses nothing once it carries a third less. So if six quarters of a second have losses with that much room each way, and no queue shows, [the builder takes them for random](../short-builders.md#random-loss), and goes back to its usual work.

## Cost

It tries again each minute while the losses last. For those few seconds it is narrow, and it dismisses its feed's followers. A line that fills within that minute is noticed only by late heartbeats.
