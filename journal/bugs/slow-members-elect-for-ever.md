# slow-members-elect-for-ever

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the hostile benchmark on crowded hosts
- **Cases:** none
- **Tests:** `members_whose_answers_take_longer_than_an_election_timeout_still_commit`

## How it showed

A group whose members were on different continents and short of CPU acknowledged hardly any call for minutes. Its packages were parked, and so still reached the builders. A wallet that sent a parent and then its child never came to the child.
Three local members that ran for a twenty-fifth of the time went through a dozen terms in 15 s without a commit. The terms of the run itself were not kept.

## Cause

The election timeout was always 300 to 400 ms. A vote that took longer came after its term had ended.

## Fix

From the fourth term without a commit, each doubles the timeouts, up to four times the usual. A commit ends that, so members that stay this slow can lose their leader again.
