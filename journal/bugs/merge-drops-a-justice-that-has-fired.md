# merge-drops-a-justice-that-has-fired

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_keeps_a_justice_that_fired_at_a_stand_in_with_a_fast_clock`
- **Tests:** `no_merge_ends_a_justice_that_has_fired_at_either_store`

## How it showed

No clock may decide a merge, and a disarming leaves what has fired. A justice was `pooled` at a stand-in whose clock was an hour fast. The wallet then disarmed the channel at the first node. The merge exited 0, and kept the cheat but not the justice. d8508d99 does the same.

## Cause

The merge compared only the arming, which both stores had seen. The import then compared the tombstone's stamp with `fired_at` (`record.rs`), which is from the other clock. The same lost the node's own firing to the backup's tombstone. A justice that was armed after its cheat had awaited nothing, so it passed for a close, and lost a dispute.

## Fix

In a merge, a firing that is no state of its channel [counts as awake since its arming](../merges.md#what-no-stamp-can-bring-about), whichever store has it.

## Cost

A justice that fired after its channel was disarmed at the other store is sent, and can cost its fee. A node without a call of its own [still goes by stamps](idle-stand-in-drops-a-fired-justice.md).
