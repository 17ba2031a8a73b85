# ldk-example-drops-events-after-an-error

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `an_event_that_fails_keeps_no_close_from_being_submitted`

## How it showed

A stranger asked the Lightning example for a channel and withdrew, in the step that saw a closed channel's outputs become spendable. In 3 runs of 3 the wallet never swept its 400,000 sat. Doing that before every step would also keep each close and penalty from being submitted.

## Cause

`step` took all of LDK's events, which LDK gives only once, and returned at the first that failed. The monitors' events come last.

## Fix

Every event is handled, and one that fails is logged. It is not returned, since a stranger could then end a caller that stops at an error. A failure to confirm a write waits until the broadcasts have been submitted.

## Cost

A channel that the wallet cannot fund shows only in the log.
