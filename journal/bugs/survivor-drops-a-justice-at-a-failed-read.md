# survivor-drops-a-justice-at-a-failed-read

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's review of firings, and a test that fails each read in turn
- **Cases:** none
- **Tests:** `a_sole_survivor_fires_a_justice_whichever_of_its_reads_fails`

## How it showed

A group's last member failed one read as a justice fired. The disk worked again at once, but the justice stayed armed. A firing reads a record only in rare cases, such as an ended copy of itself, so three simpler tests showed nothing.

## Cause

A firing logged its error, and its row counted as fired. Only whoever may end rows noticed that it had left no record, and that is a leader or a lone node.

## Fix

A firing returns its error. The row is then checked again like any other that could not be read.

## Cost

None.
