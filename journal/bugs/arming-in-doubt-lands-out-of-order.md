# arming-in-doubt-lands-out-of-order

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `a_watchtower_s_calls_in_doubt_undo_no_later_call`

## Known issue

In a group under several faults, an arming that got -20 can take effect after a later, acknowledged `abandonpackage`.

## How it showed

In seed 300018 of `ferro sim tower`, the builder was shown such a record. In seed 300003 an armed record was gone after an abandonment in doubt, and then came back. Neither has been shown on real processes. [The simulator's page](../tower.md) has the other failing seeds.

## Cause

Not traced, and the two seeds may have different causes. No cure has been tried.
