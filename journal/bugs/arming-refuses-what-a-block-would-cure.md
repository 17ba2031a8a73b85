# arming-refuses-what-a-block-would-cure

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of validity and policy
- **Cases:** `a_delayed_sweep_of_a_version_3_claim_can_be_armed`
- **Tests:** `a_version_3_claim_can_be_armed_with_its_delayed_sweep`, `a_delayed_sweep_of_a_version_3_claim_can_be_armed`

## How it showed

A claim of version 3 and its delayed sweep of version 2 got `TRUC-violation` when armed together. Armed apart, both confirmed.

## Cause

The vetting took mixed versions for a lasting fault. They matter only while the parent is unconfirmed.

## Fix

Of the rules for version 3, the vetting keeps only the limit on size. Records were already offered in pieces.

## Cost

None.
