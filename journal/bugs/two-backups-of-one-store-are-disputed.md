# two-backups-of-one-store-are-disputed

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `two_backups_of_one_store_merge_without_a_dispute`
- **Tests:** none

## Known issue

After a clock was fast, two backups of one store can be refused as disputed.

## How it showed

A node's clock was once fast. Two of its backups go to an empty node, the older first, as in the recovery of a group. The later is refused, because the calls "cannot be put in order", although one store gave all the stamps and they are sequences 41 and 42 of one slot. Revoked state 41 stays armed until the operator adds `--settled`. replication.md promises that refusal only for two stores' calls.

## Cause

daemon/src/rpc/origin.rs compares only ids, and saved/src/merge.rs pairs a replaced row with its successor. Skip the comparison if the node has only had backups that this one includes, and leave out pairs in one slot. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
