# hung-source-holds-up-a-refill

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_refill_does_not_wait_for_a_source_whose_disk_hangs`

## How it showed

One node answered the gateway's probes, but gave no record from its disk. A node that was to be refilled got nothing, although a third had all that it lacked.

## Cause

A repair takes its sources in turn, and waited 15 minutes for each call.

## Fix

A source that gives no page within five times the allowed silence goes to the back of the queue. When its turn comes again it has no such limit, since it may only be slow, and by then it usually has nothing left to give.

## Cost

Over a link that takes more than 5 s for a page, each source is listed twice. A record that only the hung disk has is still waited for.
