# resent-firings-pass-an-accounts-quota

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_resent_firings_leave_room_for_anothers_rescue`
- **Tests:** `a_firing_that_is_submitted_again_is_charged_as_a_submission`

## How it showed

An account arms a ladder, lets it fire and submits it again. With quotas of 1 MB it gets 23 MB of open records, and another account's first rescue is `storage-failed`.

## Cause

A repeat of any wanted record passed the quota. The repeat of a fired one turns armed bytes into open ones, which frees the armed quota for the next.

## Fix

By [the rule for charges](../charges.md), a fired record frees nothing of `quota_bytes`. Its repeat or bump is charged in full, within the room that bumps have.

## Cost

An account can bump or resend fired records only up to four times `quota_bytes`: about 140,000 closes by default. They stay offered either way.
