# arming-a-saved-package-ends-a-later-ladder

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of armed records and restores
- **Cases:** `a_group_keeps_the_ladder_as_a_lone_node_does`, `a_restore_keeps_the_ladder`
- **Tests:** `arming_a_saved_package_ends_only_what_its_submission_did`

## How it showed

A wallet submitted a package, armed a ladder on the same coin, and then armed the package too. A lone node kept the ladder. A group ended it, and so did a restore of the lone node's backup. No release had this.

## Cause

A fired record ends no other. One that repeats a submission must go on ending what that submission did, or an old backup would revive that. But it has the stamp of its firing, so an import or an adoption took it for a bump of everything before that.

## Fix

The rule of superseding now holds such a record to the stamp of its first submission. Calls, imports, adoptions and salvages all use that rule.

## Cost

None in speed or format. A record does not keep the stamps between its first submission and its arming. So merging an old backup can revive a rival that only a second submission had superseded.
