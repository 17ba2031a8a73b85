# unrelated-damage-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `unrelated_damage_revives_a_disarmed_record`
- **Tests:** `a_salvage_revives_no_row_that_was_removed`, `unrelated_damage_revives_a_disarmed_record`

## How it showed

After one flipped bit in an earlier, unrelated record, a record that `abandonarmed` had ended came back and fired.

## Cause

A salvage believes no single deletion after the first damage, since the deleted record's successor may be what was lost. The removal had left nothing but that deletion.

## Fix

A removal leaves a tombstone, and the first start after a salvage drops each row that has a later one, or a later copy. A row that ends with no successor is also deleted twice, which a salvage believes. So either write is enough. A fired row's deletion stays single.

The tombstone is written even if no row is found, since a failed write or an unread file may hold one.

## Cost

That start reads every row again, which was not measured.
