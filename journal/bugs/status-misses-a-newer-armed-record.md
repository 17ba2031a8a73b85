# status-misses-a-newer-armed-record

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** reading the code
- **Cases:** `status_describes_a_newer_armed_record`
- **Tests:** `a_status_describes_the_later_of_an_armed_and_an_ordinary_record`, `status_describes_a_newer_armed_record`

## How it showed

A wallet submitted a parent, and then armed it with a locked child. By the parent's txid the package was `pooled` and had no child. By the child's it was `armed`.

## Cause

A status asked the armed table only if there was no ordinary record.

## Fix

It asks both, and takes the later stamp. A wallet's armed record goes before a stranger's, as its ordinary ones do. A package that is armed again keeps the state of its ordinary record, which is still being offered.

## Cost

By reasoning, one look-up in memory for each status.
