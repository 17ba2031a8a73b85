# leaderless-firing-shows-a-refused-rung

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `ladder_that_fires_without_a_leader_starts_on_an_acceptable_rung`
- **Tests:** `a_ladder_that_fires_without_a_leader_starts_on_an_acceptable_rung`

## Conditions

Two of three members are down. A cheat comes with the cheater's own sweep of 5,000 sat. The survivor fires a ladder that starts at 1,000 sat, and the builder holds no rung 10 s later. With a leader it holds the rung of 8,000 sat.

No ladder climbs without a leader, but this one has yet to show a rung. The specification says that firing "needs no leader", and that "while any rung is acceptable, one is shown". By reading, a `submitladder` that is parked at the same member does start on an acceptable rung.

## Cause

`save_and_offer` in `crates/saved/src/calls/firing.rs` saves a fired ladder on rung 0, and leaves the choice of its first rung to `review_ladder` in `crates/saved/src/reconciler/mod.rs`. That takes the choice for a climb, which needs an entry in the log. A call chooses its rung by `first_rung` before it is parked.

## Fix

Without a leader, a member chooses the first rung of a ladder that it has just fired, as it does for a call that it parks. Later climbs still need the log, or the deadline.

## Cost

Such a ladder that is still on its lowest rung chooses once more if its member restarts.
