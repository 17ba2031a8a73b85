# arming-in-doubt-lands-out-of-order

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `a_late_arming_does_not_pass_an_abandonment_that_is_being_committed`, `no_firing_is_logged_behind_the_end_of_its_row`, `a_watchtower_s_calls_in_doubt_undo_no_later_call`

## How it showed

In seed 300018 of `ferro sim tower`, an arming that had got -20 took effect after a later, acknowledged `abandonpackage`, and the builder was shown it. In seed 300003 an armed record was gone after an abandonment in doubt, and then came back. Neither was shown on real processes.

## Cause

Rows and records wait in two lines, and each was checked only against what the other had already committed.

- **300018.** An arming was checked for lateness when it arrived. The abandonment had been proposed by then, but not applied.
- **300003.** An abandonment removes the row, and then logs a tombstone. A member's firing was adopted while the removal was being committed. The leader lost its majority before the tombstone.

## Fix

Each line counts what is under way in the other. An arming is checked when it is judged, and is void while a wallet's call on its transactions or coins is in the line. That holds at a lone node's gateway too. No firing is adopted once the end of its row has been proposed.

Giving armings a place in the records' line would have been simpler. But a tower's justices often share a fee coin, and would then be committed one at a time.

## Cost

A gateway sends such an arming again until the other call is over. If an earlier try may have landed, the wallet gets -20. Not measured.
