# waiting-node-cannot-be-backed-up

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the operator's tools
- **Cases:** `node_that_waits_for_a_builder_can_be_backed_up`
- **Tests:** none

## Known issue

A node that has heard no builder since its start cannot be backed up.

## How it showed

A node that has restarted and hears no builder, as in an outage or during this upgrade, fails a backup with -28 after 20 s. replication.md says "You can back up any running node or gateway".

## Cause

`listpackages` (daemon/src/rpc/methods/copies.rs) waits for readiness, although a snapshot needs no tip. Let it through, or say so in the manual. The cause is read. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
