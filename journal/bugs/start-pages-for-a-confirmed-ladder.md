# start-pages-for-a-confirmed-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a tester of the operator's tools
- **Cases:** none
- **Tests:** `promtool_passes_the_metrics_and_the_alerts`

## How it showed

While a restarted node waited for a peer, `FerroDeadlineNear` paged for a ladder that had confirmed long before.

## Cause

A ladder counts as open until it has been looked at, and a node looks at none until it is ready.

## Fix

The alert is silent while `ferro_ready` is 0. `FerroDown` pages for that.

## Cost

A real deadline at a node that is not ready pages after the two minutes of `FerroDown`, and not at once.
