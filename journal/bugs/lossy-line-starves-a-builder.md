# lossy-line-starves-a-builder

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `builder_on_a_lossy_line_keeps_up`
- **Tests:** none

## Known issue

A builder whose line loses packets at random takes only a few hundred payments a second.

## How it showed

A builder's line loses packets at random, and has room to spare. The builder logs that its network is full, and takes only 300 to 600 payments a second for as long as the loss lasts. With 6% loss at 1,200 a second it held 14,114 of 42,000 after 35 s, and lacked 162 of 300 sampled payments that were over 10 s old. All of them would make the next block. With 3.5% at 2,000 a second it held 17,315 of 58,000. It breaks the promise on the ten seconds with under 20 builders, or when three of 40 have such a line.

## Cause

Resent and reordered segments count as proof of a full network (transport/src/losses.rs, relay/src/congestion.rs). The window then shrinks to 16 KiB (congestion.rs), and nothing asks whether that lessened the losses. Give up narrowing when the share of lost segments does not fall with the rate, or keep the window above the demand times the round trip. Proven: the metric shows 16,384, and on the same line the builder keeps up among nine builders, where the rule is off. **f7429a71 keeps up.**

## Left to try

No cure has been built. The idea under Cause is untried.
