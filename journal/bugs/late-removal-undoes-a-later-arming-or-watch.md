# late-removal-undoes-a-later-arming-or-watch

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `late_abandonment_does_not_undo_a_later_arming`, `late_unwatching_does_not_undo_a_later_watch`
- **Tests:** none

## Known issue

An acknowledged justice never fires.

## How it showed

- **Steps:** Arm a justice. Cut the gateway off. Abandon the justice, and get -20. Mend the link. Arm it again, and get success. TCP then delivers the abandonment. Confirm the cheat.
- **Expected:** The justice reaches the builder.
- **Got:** Its status is -5, and it never fires. `unwatchoutpoints` followed by `watchoutpoints` loses the watch in the same way.

## Cause

Adding a row that is already there changes nothing (`crates/saved/src/watch/draft.rs:187`). So the row keeps its old `judged_at`, and the late removal passes for timely (`:111`). A repeated package gets a new index, which protects it. Lines are those of 5c6418f6.
