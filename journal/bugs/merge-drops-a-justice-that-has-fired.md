# merge-drops-a-justice-that-has-fired

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_keeps_a_justice_that_fired_at_a_stand_in_with_a_fast_clock`
- **Tests:** none

## Known issue

If a justice fires at a stand-in and its channel is disarmed at the other store, clocks decide whether the merge keeps it. Have wallets arm again after a merge.

## How it showed

No clock may decide a merge, and a disarming leaves what has fired. A justice was `pooled` at a stand-in whose clock was an hour fast. The wallet then disarmed the channel at the first node. The merge exited 0, and kept the cheat but not the justice. d8508d99 does the same.

## Cause

The merge compares only the arming, which both stores had seen. The import then compares the tombstone's stamp with `fired_at` (`record.rs`), which is from the other clock.
