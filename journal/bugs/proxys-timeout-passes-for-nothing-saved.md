# proxys-timeout-passes-for-nothing-saved

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a reading of the gateway
- **Cases:** `proxys_timeout_does_not_pass_for_a_call_that_saved_nothing`
- **Tests:** `proxys_timeout_does_not_pass_for_a_call_that_saved_nothing`

## How it showed

A proxy in front of each member passed a submission on, and answered 504. The package was saved, and the gateway told the wallet -28, "nothing was saved".

## Cause

The gateway took any HTTP error for a request that had been turned away unread. That holds for a node's own, which are all below 500.

## Fix

A status of 500 or more leaves the call in doubt. The gateway tries again with the same position in the log, and answers -20 if it gets no verdict.

## Cost

Behind a proxy that answers 502 for a dead member, a refusal can become -20.
