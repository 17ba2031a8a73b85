# guides-restart-never-ends-in-this-upgrade

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a model's test of d8508d99, on the operator's tools
- **Cases:** `guides_rolling_restart_gets_through_the_upgrade`
- **Tests:** none

## Known issue

The guide's rolling restart waits for ever in the upgrade from f7429a71. Go by the restarted member's status.

## How it showed

The guide's step 8, for changing "the program", waits for the gateway to be `ok` after each member. With the builders upgraded first, the old members hear none, so it is still `degraded` 40 s after the first member, and the script would wait for a day.

## Cause

docs/guide.md, against the changelog's step 3, which does not say what to wait for. Say that only the restarted member's status counts this time. The cause is proven by the gateway's warnings.

## Left to try

No cure has been built. The idea under Cause is untried.
