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

Not known. One run of [nine that were traced](../tracing-a-switch.md#on-32-cores) failed, with seven payments and a rescue by `sendrawtransaction` late. The three that were listed came from one relay, 2.5 to 7.7 s after the order to reorganize.
That relay replied within 0.15 s, and half of the builders had them within 0.4 s. The flooded builder showed them 22 to 24 s after the order, though it had switched by 4.6 s, and no turn for payments had waited over 0.32 s there.
So they were dropped on their way to it or lay unread on one link, and no retry helped in time. [The leads](../leads.md#open-since-the-feed) and [the runs beside f7429a71](../runs/beside-f7429a71.md) have the earlier failures.

## Left to try

Log which link brought each late payment to that builder, and what its source did meanwhile. `lab/tools/slowest` shows the rest. The case is the benchmark itself: it fails about one run in five, and CI leaves it unproven, since it needs the whole machine.
