# stalls-put-off-a-survivors-deadline

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `sole_survivor_that_keeps_stalling_meets_its_deadline`
- **Tests:** none

## Known issue

A group's sole survivor that stalls again and again shows a ladder's top rung only after it has run for two seconds in all.

## Conditions

Two of three members are dead, and a ladder's deadline is two blocks away. The survivor stands still for 1.2 s at a time, and runs for 0.2 s in between. After eight such rounds the builder still lacks the top rung, which comes after 12 s. With one pause it takes under 5 s.

5c6418f6 passes. This came with the fix of [replaced-member-pays-an-abandoned-ladder](replaced-member-pays-an-abandoned-ladder.md).

## Cause

`handle_pause` in `crates/group/src/member/doubting.rs` adds every stall to the wait of 2 s, with no bound on the total.

## Cure

Bound the whole wait by the clock, once the member has had a few turns that were each long enough to reach the others.
