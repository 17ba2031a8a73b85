# second-salvage-drops-every-record

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_salvage_that_is_cut_short_keeps_the_secret_that_a_bad_header_has_lost`, `the_file_of_an_earlier_try_does_not_lend_its_secret_to_a_bad_header`

## How it showed

A store of one file lost its first sector, and `--salvage` ran out of room. The operator freed some and ran it again. It kept 0 of 1,000 packages, of which 999 were intact, and said that the old files could be deleted.

## Cause

A file with a bad header was given the secret of any sound one. After a failed try that is the new log's, under which no old record passes. That try had also overwritten `logged`, the other place where the old secret shows.

## Fix

A file with a bad header takes another's secret only if one of its own records or entries passes under it, or if it follows a sealed file. Otherwise its own entries say what the secret is.
And if no header states the secret any more, the new log takes that one, so a try that is cut short leaves it on the disk.

## Cost

Such a store keeps its secret through a salvage. A failed try still leaves its part of a copy, which the next one sets aside with the old files.
