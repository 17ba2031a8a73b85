# group-does-not-abandon-a-fresh-firing

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** an independent test of groups
- **Cases:** `a_sound_group_abandons_a_justice_that_has_just_fired`
- **Tests:** `a_call_that_knew_of_an_arming_knows_of_its_firing`

## How it showed

In a group with no fault, `abandonpackage` within about 50 ms of a firing got -20, 9 to 17 times of 30. The justice stayed saved until the wallet called again. [Random batches](../batches.md) met it in 6 of their first 60 seeds.

## Cause

The firing entered the log after the index that the gateway knew. So the fired record counted as a later call, and the abandonment's tombstone was void. Its rows had gone by then, so the gateway did not send it again. Only the search for rivals knew that a firing is no call.

## Fix

For every purpose, a fired record is as old as its arming to a call (`is_unknown_to` in `crates/saved/src/calls/horizon.rs`).

Making that exception for abandonments too would have left two forms. A batch that submitted the fired transaction and then abandoned it was void, since its submission repeated a later record. And a lone node behind a gateway had no exception at all.

## Cost

A read of the fired record, when a call meets one that is newer than its `after`.
