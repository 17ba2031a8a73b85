# Herds, outages and stages

## The problem

The benchmarks sent steady traffic, and gave one time for each rescue. But timelocks end at block heights, and machines fail together. And to learn where a slow rescue had waited took a throwaway build.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| How are stages timed? | From outside: the acknowledgement, the first builder, and the deciding poll. Inside, each node keeps a histogram. | A trace for each rescue. It needs a wire for stamps, and earlier releases could not be compared. |
| How is a herd timed? | A sample of 300 a block, by polls. The rest are checked once, after ten seconds. | Polling for all 15,000, which would load the builders more than the herd does. |
| What does a block leave out? | The cheapest fifth, by `generateblock`. So every bump can be signed beforehand. | A scarce block. The bumps would be signed on the clock, and their number would differ between versions. |
| How does a node vanish? | It is paused, since a dead machine closes no connection. | A kill, which tells every peer at once. |
| Are these part of `--hostile`? | No. That stays comparable with earlier runs. | |

## The herd

    ferro bench --herd 15000 --nodes 10 --builders 4 --blocks 1 --block-interval 6

All of these ran on 32 cores that other work kept at a load of 110 to 160, as release builds without link-time optimization or a profile. They show a direction at most.

| The courier's window; its queue of new parcels | Closes' p99, s | To the first builder | Acknowledged |
|---|---|---|---|
| 1,024; 4,096 | 3.39, 3.39, 2.89 | 2.84, 3.14, 2.84 | 1.91, 2.13, 1.54 |
| 4,096; 32,768 | 4.48 under a profiler, 2.86, 2.52 | 3.18, 2.00, 1.88 | 2.36, 1.61, 1.69 |

We expected nearly all of the time to pass before the acknowledgement. With this load, which sends batches, half or more comes after it. The largest operator has 8,000 closes, and a window of 1,024 takes
eight round trips for them. What did not fit the queue waited for a round, three seconds later. The two were only changed together.

At a load of 35, with two blocks, 070efa2 took 2.2 s, and acknowledged in 1.0 s. So this herd is lighter than the one in which 4.7 s was first seen.

The largest operator's main thread used about 1.1 s of CPU in the five seconds around a herd, and a builder's 0.7 to 0.8 s. No function has over a tenth of that. A wallet's package is judged in a dry run, and again after its write.

## Outages

    ferro bench --outages --nodes 12 --builders 4 --block-interval 24 --rate 500

On four cores, 070efa2's p99 was 2.3 s at a node that had started, 2.3 s at one that had woken, and 0.15 s for the survivors. In the first two, all but 0.1 s passed before the acknowledgement.

## What is left

- The goals, of 2 s for the herd and 1 s for a node that comes back, are not shown to be met. They need a quiet machine.
- A node that has just started or woken takes no call until a builder has confirmed its tip. It could save and send at once, as one that is cut off does.
- The courier sends new parcels in the order in which they came, so a lone rescue waits behind its own operator's herd.
