# call-that-was-not-run-counts-as-refused

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `every_read_shows_an_acknowledged_payment_as_its_status_does`

## How it showed

It was found by reading. A [crowded node](busy-connections-keep-a-rescue-out.md) may answer the rest of a gateway's batch with "Not run", while the others acknowledge it.
Until the next repair, that node could answer a read without the change, or refuse its child for missing inputs.

## Cause

The gateway took error -1 for the pool's verdict, and a node does not owe what its pool has refused.

## Fix

Error -1 is no verdict, so the node has missed the change.

## Cost

None.
