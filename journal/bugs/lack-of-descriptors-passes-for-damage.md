# lack-of-descriptors-passes-for-damage

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `lack_of_descriptors_does_not_mark_a_sound_store`
- **Tests:** `a_lack_of_descriptors_or_memory_fails_the_start_and_is_no_damage`

## How it showed

One start with a soft limit of 26 open files left a sound store marked `incomplete`.

## Cause

The limit was raised only after the store was opened, and any file that would not open was taken for an unreadable one.

## Fix

The limit is raised first. A lack of descriptors or memory fails the start and changes nothing. That holds for the segments, the note of the log's end, the file `store`, and `ferro node --salvage`.

## Cost

None.
