# ready-on-a-strangers-word

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer, security
- **Found by:** the model review of 33d1d67
- **Cases:** `ready_on_a_strangers_word`
- **Tests:** `a_stranger_cannot_vouch_for_a_tip`

## How it showed

A stranger dialled an emptied node first, and showed genesis as the tip of a node that had caught up. The node answered from height 0, in 20 of 20 restarts across the world.

## Cause

Any link's word ended a start, and dials under way counted for nothing.

## Fix

A peer's word counts only if the operator named it or the node dialled it, going by identity, since which end dialled is a race. A peer that was only dialled
must show a recent tip, and is believed only after the builders have had 8 s. [ready-without-evidence](ready-without-evidence.md) has the whole rule.

Believing any dialled peer at once failed: a stranger can call, name a port, and be dialled back.

## Cost

A start takes up to 8 s longer while a peer is silent. What remains is [start-beside-silent-peers](start-beside-silent-peers.md).
