# pause-during-a-start-goes-unnoticed

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the promise check, in `accounts` with seed 41035
- **Cases:** `relay_that_is_paused_while_it_starts_needs_a_new_heartbeat`
- **Tests:** none

## Known issue

A relay that is paused while it starts, and waits for a silent builder, can answer from its old tip when it wakes. Restart a node that was suspended before it was ready.

## How it showed

A relay had run for 0.6 s, with one of two builders cut off, and was paused for 1.5 s. On waking it logged `caught up with the chain` at height 103, and answered from 104. Both builders were at 108, and so was the relay 0.35 s later.

The case pauses it for 9 s, and holds back its link afterwards. It then answers from five blocks behind, where a relay that was ready before the pause says -28. e2247589 does the same.

## Cause

By reading, `Readiness::handle_pause` asks for a new heartbeat only if the node `has_started`. A starting node keeps the heartbeats from before the pause, and its wait for better evidence runs out while it sleeps. A builder takes the same path, but none was tried.
