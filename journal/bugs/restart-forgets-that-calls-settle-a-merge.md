# restart-forgets-that-calls-settle-a-merge

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `settling_calls_outlast_a_restart_before_the_merge`, `settling_calls_outlast_an_election_before_the_merge`
- **Tests:** none

## Known issue

After a restart or an election, `--merge --settled` can undo the calls that were made to settle it.

## How it showed

A merge is refused for a wrong clock, and says to have wallets repeat their calls and then add `--settled`. The node restarts, or the group changes its leader, before they do. A wallet arms its justice again, which is acknowledged. `--merge --settled` exits 0, and that justice is gone (-5). A payment that the wallet has just abandoned is open again. Without the restart both are right. It breaks promise 4, the promises on removals and restores.

## Cause

The refused run raises the stamps only in the memory of the one node that answered (ferro/src/packages/order.rs, saved/src/lib.rs). The settling calls then get the clock's stamps, under the backup's, and order.rs imports by stamps with no further check. Write that floor to the ceiling and the group's log before refusing. With `--settled`, still repeat the node's calls that are known to be later. The justice is also lost if wallets settle first and the first run has `--settled`, which was seen once. The cause is read, and the control isolates it. f7429a71 has no `--settled`.

## Left to try

No cure has been built. The idea under Cause is untried.
