# self-restart-goes-wrong

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `a_pruned_relay_starts_over_after_its_program_was_replaced`, `sigterm_stops_a_node_that_is_starting_over`
- **Tests:** `a_relay_starts_over_although_its_program_is_gone`, `a_signal_stops_a_relay_that_is_starting_over`

## How it showed

A pruned relay that had to start over exited if its program had been replaced. A SIGTERM that came just then was lost, and the node ran on.

## Cause

It ran itself by a path that no longer named it. And signals reached the node through a task, which does not run once the main loop has ended.

## Fix

If the path is gone it runs `/proc/self/exe`. The signal handler itself, like the `stop` call, sets a flag that cancels a restart. From that check until the `exec`, the handler ends the process.

## Cost

One more dependency, `signal-hook`, since the project has no unsafe code of its own.
