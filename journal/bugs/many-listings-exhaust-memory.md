# many-listings-exhaust-memory

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of overload
- **Cases:** `many_diagrams_of_the_pool_take_bounded_memory`, `many_listings_of_the_pool_take_bounded_memory`
- **Tests:** `many_listings_of_the_pool_take_bounded_memory`

## How it showed

- **Steps:** Pool 200,000 payments, which is about one block. Send 500 calls of `getrawmempool true`, each on its own connection.
- **Expected:** About 2 GiB more at most. The rest wait, or get error -1.
- **Got:** From 260 MB, 300 verbose calls took the node to 5.7 GB. 1,000 plain ones took it to 7.2 GB, where the trial was stopped. Under a cap of 4 GiB (`RLIMIT_DATA`), the node aborted with `memory allocation … failed`. Four such clients did no harm.

## Cause

Each call makes its own copy of the pool (`crates/daemon/src/rpc/plan.rs:44`). The lock is given up after each slice (`:114`), so all the copies grow side by side. The budget counts only text, which is written later. Lines are those of 5c6418f6.

## Fix

[Memory and time are taken before they are spent](../turns.md). A copy of the pool takes one of two places before its first slice, and keeps it until its text is written. So do the diagram, `getpoolchanges` and templates.

## Cost

A third listing waits for one of the two before it.
