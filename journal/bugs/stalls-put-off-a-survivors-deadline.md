# stalls-put-off-a-survivors-deadline

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `sole_survivor_that_keeps_stalling_meets_its_deadline`
- **Tests:** `a_sole_survivor_climbs_although_it_keeps_stalling`

## How it showed

A group's sole survivor that stalls again and again shows a ladder's top rung only after it has run for two seconds in all.

Two of three members are dead, and a ladder's deadline is two blocks away. The survivor stands still for 1.2 s at a time, and runs for 0.2 s in between. After eight such rounds the builder still lacks the top rung, which comes after 12 s. With one pause it takes under 5 s.

5c6418f6 passes. This came with the fix of [replaced-member-pays-an-abandoned-ladder](replaced-member-pays-an-abandoned-ladder.md).

## Cause

`handle_pause` in `crates/group/src/member/doubting.rs` adds every stall to the wait of 2 s, with no bound on the total.

## Fix

A turn of 150 ms between two stalls is long enough to dial the others. If the member hears nobody by its end, another 0.5 s comes off the wait. So the wait ends by the fourth such turn. This never shortens it to under 150 ms, so the member still listens after its last stall.

Shorter turns only add up to 2 s, as before.

## Cost

A member that keeps stalling gives a slow group less time to be heard, and is then taken for a sole survivor. That was reasoned, not measured.
