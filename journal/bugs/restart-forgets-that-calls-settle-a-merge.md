# restart-forgets-that-calls-settle-a-merge

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `settling_calls_outlast_a_restart_before_the_merge`, `settling_calls_outlast_an_election_before_the_merge`
- **Tests:** `no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted`, `settling_calls_outlast_a_restart_before_the_merge`

## How it showed

A merge is refused for a wrong clock, and says to have wallets repeat their calls and then add `--settled`. The node restarts, or the group changes its leader, before they do. A wallet arms its justice again, which is acknowledged. `--merge --settled` exits 0, and that justice is gone (-5). A payment that the wallet has just abandoned is open again. Without the restart both are right. It breaks promise 4, the promises on removals and restores.

## Cause

The refused merge raised the stamps only in the memory of one node, and `--settled` then went by stamps.

## Fix

[A merge](../merges.md) imports everything at its first run, and notes that on the disk or in the log. A store that has seen a backup's call prevails over it in any later merge, whatever the stamps. The cases now have a true dispute too, since their justice no longer is one.

## Cost

Some merges under right clocks now list a dispute, or keep a justice that had been disarmed. Each merge into a node with records reads both stores' calls first.
