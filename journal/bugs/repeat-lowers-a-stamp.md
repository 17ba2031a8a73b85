# repeat-lowers-a-stamp

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the gateway's wide fault test
- **Cases:** none
- **Tests:** `a_repeat_does_not_lower_its_record_s_timestamp`, `a_call_is_the_latest_after_the_clock_was_set_back`

## How it showed

In seed 8320 of [the wide test](../runs/gateway.md), an acknowledged package ended on all nodes with a lower stamp than it had been acknowledged with. The package itself was kept, but a status goes by the highest stamp.

## Cause

It came with [the passing on of ticks](bump-misses-a-package-in-doubt.md). A gateway with a slower clock repeated the package. One node told it to rise above an older record, and a call is told that only once. So the next node took the repeat in place of its own copy, with a stamp in between.

## Fix

A repeat keeps its record's stamp if that is higher, as two copies do when they are merged.

That was one case of a kind. A new child of the same parent could end below an older one in the same way, and the parent's status was then of the older for good. So a node also puts a call above every live record with one of its members that the call has seen.
Telling the gateway again would keep the nodes alike, but a rescue with a busy parent could then use up its tries and not be saved at all.

## Cost

Nodes can differ on that stamp until they are next compared, and meanwhile a status says that it may be stale.
