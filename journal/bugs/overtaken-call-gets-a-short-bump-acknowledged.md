# overtaken-call-gets-a-short-bump-acknowledged

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_short_bump_is_refused_by_a_new_leader_and_through_a_new_gateway`

## How it showed

A gateway acknowledged a package, and then a bump of it that was 134 sat short. The first record ended on all three nodes, while the builder held the first and not the bump.
With one request 0.4 s late, that happened 4 times in 5. Under load it also happened with no fault.

## Cause

An acknowledgement waits for only some nodes, so the next call can reach another node first. That node saw no conflict and accepted. One acceptance was enough, so its record was copied to the nodes that had refused it, and ended the first there.

## Fix

A node that lacks an acknowledged change, or is being refilled, is no longer asked at once. It waits until it has caught up, or until a node that lacks nothing has ruled. It is not given what that node refused, unless for missing inputs, or unless it catches up within half of `patience_ms`.
In a batch, another call takes the place of the refused one, so that the node gets the rest with their stamps.

Asking it at once and discounting its answer would not do: its record would still spread by repair.

A black-box check of the fix found that nobody waited while all the nodes were under comparison or filling their pools, as after a gateway's start or during an import. A node that may lack a change now waits then too, for the same second at most.

## Cost

Under load a call may wait for the requests that are already under way, which is about one sync. A refusal may wait for half of `patience_ms`, where a late node used to make it a -20.

The gateway goes by what it has acknowledged itself. And if no node that lacks nothing answers within five times `patience_ms`, the others are asked as before: a rescue must not wait for a repair. [That remainder](short-bump-is-judged-by-a-node-that-lacks-its-package.md) is open.
