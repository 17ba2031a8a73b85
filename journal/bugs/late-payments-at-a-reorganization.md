# late-payments-at-a-reorganization

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on nodes under load
- **Cases:** `hostile_benchmark_passes_its_gates`
- **Tests:** none

## Known issue

Under attack, ordinary payments can be over ten seconds late at a reorganization.

## How it showed

In `ferro bench --hostile`, 3 runs of 15 had ordinary payments over ten seconds late at the reorganization. In others a rescue never arrived, or the node with one honest peer had a p99 of 8.5 s, where f7429a71 had 1.4. It breaks the promise on the ten seconds.

## Cause

Not traced. See [the leads](../leads.md#open-since-the-feed) and [the runs beside f7429a71](../runs/beside-f7429a71.md). The feed's open bugs may be the cause.

## Left to try

Keep what is needed to trace each late package. The case is the benchmark itself: it fails about one run in five, and CI leaves it unproven, since it needs the whole machine.
