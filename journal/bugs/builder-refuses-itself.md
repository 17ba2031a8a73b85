# builder-refuses-itself

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `builder_takes_its_own_lighter_witness_after_a_reorganization`
- **Tests:** `a_builder_takes_its_own_witness_although_a_heavier_twin_came_first`, `a_builder_takes_its_own_witness_back_when_a_twin_s_block_is_undone`, `builder_takes_its_own_lighter_witness_after_a_reorganization`

## How it showed

- **Steps:** Submit a transaction at a builder. Confirm its twin with a heavier witness. Undo that block.
- **Expected:** The builder takes its own witness back. It does that for a relay's package, and the other builders do it for this one.
- **Got:** It keeps the twin, which pays 0.2 sat/vB and so is in no template of its own. The status says `pooled`, and lists the builder itself as refusing with `insufficient fee`. Submitting again does not help.

## Cause

A record counts as pooled by its txids, and is then not offered (`crates/saved/src/reconciler/mod.rs:220`). Only parcels from others get `swaps_unpaid` (`crates/relay/src/intake/judge.rs:42`). Lines are those of 5c6418f6.

## Fix

A builder treats its own wallet as it treats a courier. Whenever it reconciles an open record, it first [swaps in](../../crates/saved/src/offer.rs) each witness that is lighter than its pooled twin. That comes before a ladder chooses its rung, so a twin costs no climb. It also covers a twin that came first, with no reorganization.

An older test had asserted the bug. It now turns the swap off, and still checks that a builder which keeps a twin does not count itself. The late ladder of `island` 35019 was not reproduced.

## Cost

One lookup in the pool for each transaction of a record that a builder reconciles (reasoned). The reply to a call that finds a twin still says `other-wtxid`, because the swap follows the verdict.
