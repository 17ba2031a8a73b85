# restart-forgets-rescues-for-a-rival-branch

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_restarted_relay_offers_a_confirmed_rescue_to_a_builder_on_a_tied_branch`

## How it showed

After a partition healed in a tie, a ladder at over 200 sat/vB took more than ten seconds to reach the other side's builder ([the run](../runs/promises.md#stacked-faults-delay-rich-ladders-too)).

## Cause

It had confirmed on its own side. A courier keeps such a rescue for the builders that have not answered, but only in memory, and its node had restarted. So it crossed with the rest of its block.

## Fix

When a builder names a tip on a branch that forks below the height at which the relay started, the relay offers what has been settled above that fork, as it does to builders that lag. The run with real processes was not repeated.

## Cost

Up to 16,384 offers to each builder, once for each start. After that once, and at a builder's own node, such rescues cross [with their blocks](slow-disk-or-stacked-faults-are-late.md).
