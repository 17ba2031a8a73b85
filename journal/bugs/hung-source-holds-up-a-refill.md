# hung-source-holds-up-a-refill

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_record_that_only_a_hung_leader_has_holds_up_no_refill_and_no_later_change`

## How it showed

One node answered the gateway's probes, but gave no record from its disk. A node that was to be refilled got nothing, although a third had all that it lacked.

## Cause

A repair takes its sources in turn, and waited 15 minutes for each call.

## Fix

A source that gives no page within five times the allowed silence is no longer waited for. It may only be slow, so copying from it goes on by itself. Until that ends, repairs of that node leave it out, and `/health` says so.

At first it only went to the back of the queue. But a hung disk soon lists something that no other has, if only the old copy of a record that has been abandoned since. Then no refill ended, and no other repair began, for 15 minutes.

## Cost

Over a link that takes more than 5 s for a page, each source is listed twice. A record that only the hung disk has is not copied until that answers.
If that node is the only refilled one, as it can be when a gateway starts beside it, the others [go on two seconds later](refills-wait-for-the-only-refilled-node.md).
