# abandonment-of-an-armed-record-never-ends

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `abandonments_of_armed_records_end_with_their_channel`
- **Tests:** none

## Known issue

Each `abandonpackage` of an armed record leaves a record in memory and on disk that no block ever ends, even after the channel has closed.

## Conditions

Twenty justices are armed with their funding, and abandoned. The funding is spent and buried. All twenty abandonments are left, although an abandoned record stays only "until blocks would have ended it". Without the abandonments, nothing is left. Only the quota for ended records bounds them, which is 16 GiB by default. By reading, `abandonarmed` leaves one for each row while a member is down.

## Cause

`PendingRecord::abandonment` in `crates/saved/src/calls/draft.rs` takes the abandoned transaction from an ordinary record, so that a conflict can settle the abandonment. For an armed row it has only the txid, and no funding. That txid never confirms.
