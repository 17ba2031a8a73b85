# restore-through-a-gateway-leaves-a-lone-node-incomplete

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of upgrades under load, with a restore at the end
- **Cases:** `restore_through_a_gateway_completes_its_lone_node`
- **Tests:** none

## Known issue

A restore through a gateway does not make its lone node complete. Call `markcomplete` at the node, as the restore says.

## How it showed

A lone node lost its disk, and its own backup was restored through its gateway. The restore exited 0 with "The node may still lack records", and `/health` stayed 503. The same file, restored at the node, completed it. The manual allows both ways, and says that the node then counts as complete again.

## Cause

`run` in `crates/ferro/src/packages/restore.rs` calls `markcomplete` and drops its error. A gateway refuses that call, as one that concerns a single node.
