# huge-undone-family-is-not-exported

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `ancestors_that_fit_in_no_record_move_ahead_of_it`, `a_backup_has_the_undone_ancestors_that_fit_in_no_record`, `a_backup_through_a_gateway_has_the_ancestors_too`, `a_second_restore_brings_the_ancestors_that_the_first_could_not`

## How it showed

A reorganization undid over 8 MiB of a package's ancestors. Restored from a backup, or copied to an emptied node, the package waited for a missing input.

## Cause

A record moves in one call, so it [took its shared ancestors along](records-grow-in-a-reorganization.md) only if they all fitted in one record.

## Fix

An entry names the ancestors that do not fit. The one way of moving records fetches each with `exportancestor`, once for a page, and
`importpackage` takes it like a record. They go first, so a transfer that breaks off leaves no record without them. A node answers once the ancestor is on its disk, and keeps
it for ten minutes although nothing borrows it yet.

A model review found three holes in that. A gateway did not serve `exportancestor`, so a backup through it failed. A record was copied although one of its ancestors had failed, and then
the nodes looked alike for good: it now stays behind, and the next repair tries again. And an ancestor that came after its record, as in a second restore, did not wake it.

Sending the nearest 8 MiB was rejected: those cannot confirm without the furthest.

## Cost

One new method, and a new kind of line in such a backup. An earlier program refuses those lines and says so. It does not write them.
