# damaged-chain-ends-the-process

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** a tester who checked clients' records against the promises
- **Cases:** `disk_that_is_away_at_a_start_does_not_end_the_node`, `one_fellows_word_costs_a_builder_no_intact_block`
- **Tests:** `damaged_coins_do_not_end_a_node`, `a_node_whose_job_meets_damage_says_so_and_starts_over`

## How it showed

No fault should make a node exit. But one whose coins were damaged or unreadable panicked or exited, and so did one that gave up a lost block, or whose disk gave no reads at its start. With no supervisor, nothing then looked after its packages.

## Cause

Only a start can make the coins again, and that start was left to the supervisor.

## Fix

The node runs its own command again, in the same process. The new run logs why. After a failed read, or any fault but the first, it waits 2 s, as the unit in `deploy` does. So a fault that lasts costs one start every 2 s. A first try always waited, and a case that gives damage 2 s failed. Any other panic still ends the process, as do a full disk in an upgrade, a wrong setting and [damaged saved packages](damaged-saved-store-ends-a-start.md).

Two tests waited for the exit, and now wait for that line in the log. `ferro faults` kills a node that logs it, so its judge still counts an exit that only damage excuses.

## Cost

Callers lose their connections, as at a kill. A supervisor counts no restart, so watch `FerroDown` and the log. A node with a sector of its saved packages that stays unreadable tries for ever, and must be stopped for a salvage.
