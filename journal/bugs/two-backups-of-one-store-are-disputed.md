# two-backups-of-one-store-are-disputed

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `two_backups_of_one_store_merge_without_a_dispute`
- **Tests:** `two_backups_of_one_store_merge_without_a_dispute`

## How it showed

A node's clock was once fast. Two of its backups go to an empty node, the older first, as in the recovery of a group. The later is refused, because the calls "cannot be put in order", although one store gave all the stamps and they are sequences 41 and 42 of one slot. Revoked state 41 stays armed until the operator adds `--settled`. replication.md promises that refusal only for two stores' calls.

## Cause

The merge compared only the stores' ids, and so took the first backup's calls for the node's own.

## Fix

[A restore notes](../merges.md) up to which stamp the two stores have the same calls. States of a slot are never paired.

## Cost

None.
