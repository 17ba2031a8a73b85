# dashboard-hides-what-it-found

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `dashboard_row_shows_a_missed_deadline`
- **Tests:** none

## Known issue

The dashboard cuts off long labels, names no account, and can put a search's result off the screen.

## How it showed

Labels over about 40 characters are cut off with no way to read them. With 20 risks, a search's result is off the screen. Rows name no account, and a package's missed deadline is not in its row. The 12 digits that are shown cannot be searched for. A frozen node looks current for 16 s. Notices have "Http://" and raw backticks, and call a gateway a node.

## Cause

rpc/dashboard.

## Left to try

No cure has been built. The idea under Cause is untried.
