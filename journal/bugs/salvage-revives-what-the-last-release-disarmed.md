# salvage-revives-what-the-last-release-disarmed

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a black-box check of upgrades
- **Cases:** `damage_revives_no_ladder_that_the_last_release_disarmed`
- **Tests:** `a_deleted_row_without_a_stamp_is_cleaned_away_wherever_the_power_fails`, `before_that_it_comes_back_only_if_what_it_fired_may_be_lost`, `a_live_or_stamped_row_causes_no_cleaning`

## How it showed

A ladder was armed and disarmed under 5c6418f6. After the upgrade, one bit of another record was flipped. The ladder came back, and paid its top rung of 1,024,000 sat. The case needs the program of 5c6418f6, as `FERRO_LAST`.

## Cause

That release removed a row with one deletion and no tombstone. After damage a salvage believes no single deletion, because the copy that took the row's place may be what is lost.

## Fix

Such a row is known by its lack of a stamp, so the fix needs no stored mark, and covers a directory that f7429a71 has opened since. The start's replay notes the last one that is deleted, and the ordinary cleaning goes on until its segment is gone. That runs in the background, loses nothing at any step, and resumes after a kill.

Until then, a salvage believes the deletion unless damage lies between the row and it. Whatever took the row's place was written later than the row.

The first version looked for the stamp's flag one byte early, having overlooked the version that starts each value. So it took every row that a call had made for an old one, and a start after any disarming copied the store for nothing. Its tests made up their rows with the same mistake. `every_change_outlasts_damage_to_each_other_record` showed it, by finding its records cleaned away.

Not chosen:

- Rewriting before the node starts would keep a large tower from offering anything for seconds.
- A file that marks the rewrite as done would be one more thing to lose or copy wrongly, and would rewrite f7429a71's own stores for nothing.
- Appending a second deletion for each row takes less room, but leaves the ladder on the disk for a second fault to revive.

## Cost

One more copy of the old segments' live records, which waits while the disk is nearly full.

If the damage comes before this release has ever run, and lies between the arming and its deletion, the ladder still comes back. The disk is then the same as if it had fired and its record were lost, and a lost justice costs more than a top rung.
