# start-pages-for-a-confirmed-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `promtool_passes_the_metrics_and_the_alerts`

## How it showed

While a restarted node waited for a peer, `FerroDeadlineNear` paged for a ladder that had confirmed long before.

## Cause

A ladder counts as open until it has been looked at, and a node looks at none until it is ready.

## Fix

The alert is silent while any record is `unjudged`. Going by `ferro_ready` was tried first, but a black-box check of that fix found it 1 for 0.3 s before the records had been looked at.

## Cost

A real deadline does not page while a start, an import or a reorganization has left records to look at. If a start does not end, `FerroDown` pages after two minutes.
