# bump-drops-an-unlabelled-ladders-deadline

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_bump_keeps_the_deadline_of_a_ladder_without_a_label`
- **Tests:** `a_bump_keeps_what_the_latest_record_of_its_line_has_said`

## How it showed

A package that bumps a ladder keeps its deadline only if the ladder had a label. Without one the bump has no deadline, and is never `missed`. It breaks "bumps keep those not given anew" (spec 5), as far as that covers a ladder's deadline.

## Cause

A bump skipped a record that has no memo, and a ladder's deadline is not in its memo. An armed ladder was skipped in the same way.

## Fix

A ladder counts with or without a memo. The label comes from the most urgent record that has one.

## Cost

Such a bump can now miss its deadline, and so fail `ferro status`.
