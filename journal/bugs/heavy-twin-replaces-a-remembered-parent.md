# heavy-twin-replaces-a-remembered-parent

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent test of connectors
- **Cases:** `a_strangers_heavy_twin_does_not_take_the_place_of_a_remembered_parent`
- **Tests:** none

## Known issue

A stranger gets another's rescue refused, for nothing.

## How it showed

- **Steps:** The victim broadcasts a parent of 123 vB with no fee. The stranger broadcasts the same txid with 30 kB more of witness. The victim broadcasts its child, which brings the two to 18 sat/vB.
- **Expected:** It is saved.
- **Got:** `min relay fee not met`: "a chunk pays 5000 sat for 7774 vbytes".

## Cause

`remember` keeps the latest witness of a txid (`crates/saved/src/calls/pairing.rs:158`), and all strangers share one `Pairing`. Lines are those of 5c6418f6.
