# fresh-snapshots-hold-each-other-back

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang
- **Found by:** the independent test of the core
- **Cases:** `two_relays_that_started_from_a_snapshot_follow_a_reorganization`
- **Tests:** `two_relays_that_started_from_a_snapshot_follow_a_reorganization`

## How it showed

- **Steps:** Relay A starts from the snapshot of block 60, from a source that is 50 ms away. Relay B has only A as a peer, and starts from the same snapshot. Block 60 is undone, and two blocks replace it.
- **Expected:** A follows, as it does without B.
- **Got:** A answers -28, and fetches the two snapshots in turn, thousands of times a second, with a log line for each. B is behind A, so it goes on offering the old snapshot. It began about 160,000 downloads in 37 s. Three more blocks did not free either relay.

## Cause

A snapshot that was fetched is held only as `shelf.signed`. The new download overwrites it (`crates/sync/src/snapshots/mod.rs:428`). So the node itself loses its snapshot, and `has_gap` becomes true (`:299`). `seek` runs before `plan_chore` (`:247`), and takes the neighbour's old offer before the new snapshot can be adopted. Lines are those of 5c6418f6.

## Fix

A node that has a need fills no gap. It adopts a snapshot that meets the need, or else fetches one, and asks its peers only for such offers.

## Cost

A relay that has lost its snapshot serves none until it has reached the tip.
