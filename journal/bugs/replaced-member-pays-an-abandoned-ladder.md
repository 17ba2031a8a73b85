# replaced-member-pays-an-abandoned-ladder

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `replaced_member_shows_no_rung_of_an_abandoned_ladder`, `restarted_member_shows_no_rung_of_an_ended_ladder`
- **Tests:** none

## Known issue

A member that starts shows an ended ladder's top rung.

## How it showed

- **Steps, one:** Submit a ladder, and 800 kB of other packages. Abandon the ladder. The answer is success. Make blocks until its deadline is near. Empty a follower's disk, and start it.
- **Steps, two:** Submit a ladder. Stop a follower. Replace the ladder by a package of 1,500 sat. The answer is success. Make the same blocks, and start the follower.
- **Expected:** The builder keeps 1,000 sat, or 1,500.
- **Got:** It holds the top rung of 1,024,000 sat, which nobody had seen. The ladder's status is -5. An old copy of the member's disk did the same (1 of 1), and so did a pause of 3 s (3 of 3).

## Cause

A member offers records as soon as it has the chain's tip (`crates/saved/src/schedule.rs:58`). It does not wait until it has caught up with the log. A ladder near or past its deadline asks nobody (`crates/saved/src/reconciler/mod.rs:490`). The tip comes about 10 ms after a start, and the log up to 100 ms later. An empty member replays the log, and reconciles the ladder between the entry that saves it and the one that ends it. Lines are those of 5c6418f6.
