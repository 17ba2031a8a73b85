# arming-again-after-firing-is-dropped

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of saved records
- **Cases:** `arming_again_keeps_the_old_deadline`, `arming_again_keeps_a_bad_witness`
- **Tests:** none

## Known issue

An acknowledged deadline or good witness is thrown away.

## How it showed

- **Steps, one:** Arm a ladder with `blocks` 100. Confirm the cheat. Arm it again with `blocks` 4. The answer is `success`. Make two blocks.
- **Expected:** It is pooled. **Got:** The good witness is deleted. The record stays `waiting` with `mempool-script-verify-flag-failed`.
- **Steps, two:** Arm a justice with a bad signature. Confirm the cheat. The status shows the bad signature. Arm the same transaction with a good one. The answer is `success`.

## Cause

`save_and_offer` returns at once if a wanted record has the same txids (`calls/firing.rs:133`). `is_settled` takes that older record for the row's successor (`calls/firing.rs:60`), so the row is deleted. Lines are those of 5c6418f6.
