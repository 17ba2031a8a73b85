# builder-refuses-itself

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `builder_takes_its_own_lighter_witness_after_a_reorganization`
- **Tests:** none

## Known issue

After a reorganization a builder can leave its own wallet's package out, and list itself as refusing it.

## How it showed

- **Steps:** Submit a transaction at a builder. Confirm its twin with a heavier witness. Undo that block.
- **Expected:** The builder takes its own witness back. It does that for a relay's package, and the other builders do it for this one.
- **Got:** It keeps the twin, which pays 0.2 sat/vB and so is in no template of its own. The status says `pooled`, and lists the builder itself as refusing with `insufficient fee`. Submitting again does not help.

## Cause

A record counts as pooled by its txids, and is then not offered (`crates/saved/src/reconciler/mod.rs:220`). Only parcels from others get `swaps_unpaid` (`crates/relay/src/intake/judge.rs:42`). Lines are those of 5c6418f6.
