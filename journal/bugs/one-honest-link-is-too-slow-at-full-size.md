# one-honest-link-is-too-slow-at-full-size

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_payment_crosses_the_deepest_tree_of_honest_links_in_ten_seconds`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

If an attacker holds all but one of every node's outbound links, and also cuts every courier, a rescue in a network of 12,000 nodes is expected to take over ten seconds. That figure is scaled up from 3 to 4 s at 1,000 simulated nodes. Keep the courier on, or give the node an `addnode` that is near a builder.

## Cause

The honest links then form a tree, and its depth grows with the square root of its size. The delay of the links alone passes ten seconds, so no way of relaying over them can keep the promise. The test plays one path of that length.

## Why no fix is possible

A rescue can cross only honest links. Every other link that a node opens is the attacker's, and the attacker cuts dials even to builders, whose keys and addresses are known. So no node can add a shortcut,
however well it learns whom to dial, and the tree is given.

No message is faster than its links. A random tree of 12,000 nodes has paths of about 140 links, which is 11 s at 80 ms each, and the promise's premise even allows one chain of 12,000.
The test's path takes at most 15 s, of which 11.1 s are that delay.

We checked whether a node could get more honest links than the premise gives it. Its inbound ones are already in the tree, and gossip uses them in both directions. An honest neighbour could name its own neighbours, but a dial to one of those is one more outbound link,
and the premise lets the attacker cut it. Since the courier's dials are cut, the attacker has that power. The argument therefore stands, and needs no estimate: a chain of 126 links of 80 ms meets the premise, and takes over ten seconds.

The premise also allows two nodes whose honest links lead only to each other. Without a courier nothing leaves them at all.

## Tried

[Eager relay](../eager-relay.md) removed nearly everything but the links' delay. Replacing silent peers does not help, since each new link is hostile too.
