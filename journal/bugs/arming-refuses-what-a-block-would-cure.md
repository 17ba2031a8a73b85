# arming-refuses-what-a-block-would-cure

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of validity and policy
- **Cases:** `a_delayed_sweep_of_a_version_3_claim_can_be_armed`
- **Tests:** none

## Known issue

A version 3 claim cannot be armed with its sweep.

## How it showed

- **Steps:** Arm a version 3 HTLC claim together with its delayed sweep of version 2.
- **Expected:** `success`, as when both have one version. The sweep is valid only after the claim has confirmed, and then versions do not matter.
- **Got:** `TRUC-violation`. Armed in two calls, both confirm.

## Cause

`crates/pool/src/admission/vetting.rs:25` takes mixed versions for a lasting fault. Lines are those of 5c6418f6.
