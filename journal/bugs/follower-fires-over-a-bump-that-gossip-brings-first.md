# follower-fires-over-a-bump-that-gossip-brings-first

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** reading [an earlier fix](bump-with-the-parent-fires-an-armed-ladder.md)
- **Tests:** `a_follower_that_gossip_reaches_before_the_log_fires_no_package_over_the_ladder_that_ends_it`, `a_follower_that_alone_has_the_parent_and_a_rival_fires_all_the_same`

## How it showed

A justice of 5,000 sat is armed at a group. Its wallet submits the cheat with a ladder from 1,000 sat, which ends that justice. A follower fires it all the same, and the ladder outbids it with 8,000. It took only 21 ms between the members, if gossip is faster.

## Cause

The leader pools a call when it proposes it. Gossip brought the follower the parent before the log brought the entry.

## Fix

A follower that has a leader waits up to 1 s before it fires over a double-spend in its pool (`watch/contests.rs`). The leader knows of the call, and waits for no rival.

| Option | Against |
|---|---|
| Every firing at a follower waits | Each justice would be late whenever the leader has just failed, or lacks the cheat. |
| Heed the entries that the follower holds and has not applied | Gossip can be ahead of those too. |
| **Wait only if the pool has a double-spend** | Chosen. |

## Cost

A justice that meets a rival is up to 1 s later if only a follower can fire it. A follower still fires if the log takes longer than that, or if it is sent the parent ahead of the bump. The ladder then pays for one replacement of what its wallet had armed.
