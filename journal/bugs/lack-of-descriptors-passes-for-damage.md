# lack-of-descriptors-passes-for-damage

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `lack_of_descriptors_does_not_mark_a_sound_store`
- **Tests:** none

## Known issue

A sound store is `incomplete`, so its ladders stop.

## How it showed

- **Steps:** Start once with a low soft limit and a high hard limit. Start again as usual.
- **Expected:** A healthy node. **Got:** The first start logs "damaged: Too many open files", and fails. Later starts are `incomplete`.

## Cause

The limit is raised only after the store is opened (`crates/daemon/src/start.rs:72`, `:85`). `Remains::find` (`crates/store/src/saved/salvage.rs:47`) takes any failed open for an unread file. Lines are those of 5c6418f6.
