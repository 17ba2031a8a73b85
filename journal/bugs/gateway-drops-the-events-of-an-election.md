# gateway-drops-the-events-of-an-election

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the interfaces
- **Cases:** `gateway_tells_the_events_of_an_election`
- **Tests:** none

## Known issue

When a group's leader freezes, the gateway's `/events` can leave out what happens during the election, and sends no `missed`.

## Conditions

The promise is that a gateway tells each of the members' events, or says `missed`. With members 30 ms apart, each pause of the leader lost 3 to 17 of 300 `spend` events. By the code, the same goes for all but `saved` and `ended`, so also for a `displaced` whose rival holds a preimage.

## Cause

The frozen leader counts as `InStep` until its probe times out, while the others are `Adrift` for as long as they know no leader. So only the frozen one is heard (`is_heard` in `crates/gateway/src/view.rs`), and `read_stream` in `streams.rs` skips the others' events. They are in step again before it counts as down. `count_gaps` then finds that some member was heard at each step.
