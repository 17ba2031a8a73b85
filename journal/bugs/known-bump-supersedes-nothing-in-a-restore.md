# known-bump-supersedes-nothing-in-a-restore

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `restore_ends_a_package_whose_bump_was_armed_since`
- **Tests:** `a_bump_that_has_been_armed_since_still_ends_what_it_had`, `restore_ends_a_package_whose_bump_was_armed_since`

## How it showed

A ladder bumped a package, and a backup was taken. An old disk that had only the package was given the same rungs by `armladder`, and then the backup. The package stayed live.

## Cause

The backup left the package out, since its bump stands for it. But an import stopped at a later copy, and that copy was a firing, which ends nothing.

## Fix

A later copy takes an import's place, and undoes nothing else of its call. The import still ends what it had.

## Cost

By reasoning, one more write for such an import.
