# parked-repeat-need-not-pay

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** `ferro sim group --seed 12`
- **Tests:** `a_parked_repeat_is_not_adopted_unless_it_pays_for_its_bump`

## How it showed

A package supersedes a ladder, and pays more than its top rung. The wallet sends the ladder again, and a member that lacks the package parks it. The group then answers with success, where one node would say `insufficient fee`. No release had this.

## Cause

[A repeat ends nothing new](repeat-of-a-ladder-ends-its-bump.md), so its fee was no longer compared with its bump's at all. A leader uses that comparison to drop a parked call that pays too little.

## Fix

The fees are compared whether or not the call may end the record.

## Cost

None.
