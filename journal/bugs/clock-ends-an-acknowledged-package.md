# clock-ends-an-acknowledged-package

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `an_acknowledged_package_outlives_an_earlier_abandonment`, `an_acknowledged_package_outlives_an_earlier_abandonment_with_a_later_stamp`, `a_restored_record_with_a_stamp_from_the_future_is_copied`, `one_stamp_does_not_stop_all_submissions`, `an_import_with_the_highest_stamp_cannot_be_abandoned`
- **Tests:** `an_abandonment_with_a_fast_clock_does_not_end_a_package_that_it_never_saw`, `a_call_is_the_latest_after_the_clock_was_set_back`, `a_record_with_the_highest_timestamp_can_be_abandoned_and_stays_so`, `whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back`, `a_call_follows_one_that_a_leader_with_a_fast_clock_has_judged`

## How it showed

An abandonment with a stamp 8 s ahead reached one node. A package that was acknowledged afterwards was then ended on all three. A stamp from the future also spread to every call of a gateway, was hidden from repairs, and at its highest stopped all submissions.

## Cause

*Later* went by stamp. A gateway raised its one counter above any stamp that it met, and compared nodes only up to its own time.

## Fix

*Later* means has seen. Each run of a gateway or a node is a writer with a random id and rising ticks, and a record keeps the highest tick that its call knew of each writer.
A node answers -40 with what a call has not seen, and the gateway adds that to those calls alone, while their client waits. A copy for a node whose pool refused gets the same check.
Repeats that have not seen each other are merged into one record, which ends only once all of them have been seen. A repair leaves out only the stamps around the present.

At first a gateway stopped listening once it had its copies. If those are no majority, or one node has lost its disk, they may all lack an acknowledged package, which then
stayed open beside its bump although another node that was up had it. So it now waits, for `patience_ms`, until enough refilled nodes have the call that one must know every such package.

A model review's model showed that three simpler cures still lose packages: refusing stamps from the future, an id that outlives a restart, and letting the node fill in what a late call has seen.

## Cost

Format 6: nine bytes more in a record, and 17 for each writer once there are several, up to 256. Beyond that the lowest ticks are forgotten, which can only keep a package. Memory has 24 bytes more for each record.
A call about a package that another writer has touched takes one more round trip. While a node is being refilled, or if `copies` is no majority, an acknowledgement waits for more nodes than `copies`, by at most `patience_ms`. A bump that [cannot have seen](unseen-package-stays-open.md) a package no longer ends it, where right clocks did.
Callers that send only `Ferro-Stamp`, such as older gateways, still trust their clocks among themselves.

## Since then

A group has one log, and a node [one source of stamps](../one-stamp.md). Only the calls of two stores that have not seen each other still go by their clocks.
