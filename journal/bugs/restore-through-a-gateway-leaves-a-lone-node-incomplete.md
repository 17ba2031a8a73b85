# restore-through-a-gateway-leaves-a-lone-node-incomplete

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of upgrades under load, with a restore at the end
- **Cases:** `restore_through_a_gateway_says_how_to_complete_its_lone_node`
- **Tests:** `restore_through_a_gateway_says_how_to_complete_its_lone_node`

## How it showed

A lone node lost its disk, and its own backup was restored through its gateway. The restore exited 0 with "The node may still lack records", and `/health` stayed 503. The same file, restored at the node, completed it. The manual allows both ways, and says that the node then counts as complete again.

## Cause

`run` in `crates/ferro/src/packages/restore.rs` calls `markcomplete` and drops its error. A gateway refuses that call, as one that concerns a single node.

## Fix

[No restore completes a node](restore-of-an-older-backup-says-complete.md) any more, by either way, and both say so.

## Cost

None beyond that rule's.
