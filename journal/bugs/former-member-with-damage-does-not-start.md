# former-member-with-damage-does-not-start

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the independent test of the fixes of a member's start
- **Cases:** none
- **Tests:** `a_member_s_records_do_not_run_alone_and_a_former_member_s_do_even_if_damaged`

## How it showed

A member had left its group under 5c6418f6, and had run alone. With one damaged record, its first start after the upgrade was refused as that of a member.

## Cause

The fix of [stale-group-log-undoes-abandonments](stale-group-log-undoes-abandonments.md) took any incomplete store beside a log for a member's.

## Fix

Only a store that has a member's index is refused. One without it starts, and is still marked incomplete.

## Cost

A member that has lost that index can be started alone by mistake. A salvage can also bring a former member's index back, if the damage lies before its deletion, and that node is still refused.
