# member-that-missed-the-upgrade-stops

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `a_member_that_missed_the_upgrade_goes_on_when_it_returns`
- **Tests:** none

## Known issue

A member that was down during its group's upgrade can stop until it is upgraded too.

## How it showed

A member of f7429a71 is down while the other two are upgraded. A wallet saves one package with a label. When the member returns it stops at that entry (6 of 7), until it is upgraded. It breaks the promise on upgrades.

## Cause

A member that has not been heard in this run counts as upgraded (group/src/sessions.rs). That is by reading. It is what restore-stops-an-older-member leaves. Log each member's release, and count it as old until the log says otherwise.

## Left to try

No cure has been built. The idea under Cause is untried.
