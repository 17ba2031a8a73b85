# plugin-status-counts-lost-penalties

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `status_counts_only_penalties_that_the_node_has`
- **Tests:** none

## Known issue

`ferro-status` counts penalties that the node has lost, and the plugin cannot arm them again.

## How it showed

A lone node loses its disk, and its backup is restored. `ferro-status` says `armed: 5, error: null`, while the node has one, and a cheat with one of the other four states goes unpunished. With the real one and no backup it said 2 against 0. A restart and new blocks change nothing. The count also stays after a splice's old penalties have ended (32 against 30). The operator cannot "have the wallets submit everything again", because the plugin has deleted its copies. It breaks the promise on the plugin's closes (it shows what is armed) and the promise on penalties.

## Cause

cln/src/arming.rs only ever adds to a counter, which cln/src/status.rs show, and arming.rs deletes the penalty. Proven. Keep each penalty until its channel is forgotten, and arm them again when `getstoreinfo` names another store or `listarmed` has too few. At the least, ask the node for the count, and say in the guide that a backup goes stale with every payment.

## Left to try

No cure has been built. The idea under Cause is untried.
