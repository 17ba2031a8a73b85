# missed-probes-undo-a-refill

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_group_is_linearizable_and_the_judge_would_notice_if_not`

## How it showed

In [two wide runs](../runs/gateway.md) on starved cores, a refill did not end in two minutes. To show it alone, three nodes and their gateway were each let run for 4% of the time, with 400 large records to copy.
That took 27 s. With a stop of 1.3 s about every four seconds as well, two runs copied 0 and 52 records in a minute.

## Cause

A missed probe ended every call to that node. If a page took longer than the time between two misses, the same page was asked for and thrown away for ever.

## Fix

Once two copies in a row from one source have been broken off, the calls of the next outlast an outage by 15 times the allowed silence. They also wait that long for a node that is not ready.
Two runs then copied all 400, in 47 and 54 s.

## Cost

If a node then goes silent for good, a repair can wait 15 s for it. A node still counts as refilled only after a comparison during which it missed no probe.
Nodes that ran for 0.1 s between stops of 1.3 s still got nothing, and were refilled a second after the stops ended.
