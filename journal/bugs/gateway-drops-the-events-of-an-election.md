# gateway-drops-the-events-of-an-election

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the interfaces
- **Cases:** `gateway_tells_the_events_of_an_election`
- **Tests:** `gateway_tells_the_events_of_an_election`

## Conditions

The promise is that a gateway tells each of the members' events, or says `missed`. With members 30 ms apart, each pause of the leader lost 3 to 17 of 300 `spend` events. By the code, the same goes for all but `saved` and `ended`, so also for a `displaced` whose rival holds a preimage.

## Cause

The frozen leader counts as `InStep` until its probe times out, while the others are `Adrift` for as long as they know no leader. So only the frozen one is heard (`is_heard` in `crates/gateway/src/view.rs`), and `read_stream` in `streams.rs` skips the others' events. They are in step again before it counts as down. `count_gaps` then finds that some member was heard at each step.

## Fix

The gateway no longer skips the events of a member that has only just fallen out of step. It stops reading them until that member is heard again, and then tells those that no other has. It skips them only once the member has been out of step for twice the allowed silence. By then a frozen leader counts as down, so whoever is still heard really knows better.

## Cost

Such a member's events wait for the election, and at most 2 s by default.
