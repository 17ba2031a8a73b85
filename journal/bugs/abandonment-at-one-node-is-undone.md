# abandonment-at-one-node-is-undone

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer, broken promise
- **Cases:** none
- **Tests:** `a_package_that_is_abandoned_at_a_node_stays_so_beside_an_earlier_copy`

## Known issue

A package or ladder that you abandon directly at one node can come back there, and then confirm. It takes the same package submitted directly to a second node as well, and a gateway or an import that brings that copy over only after the abandonment. Abandon through the gateway, or at every node that you gave the package to.

## Cause

A call [ends only what it has seen](clock-ends-an-acknowledged-package.md), and the abandonment had not seen the second node's submission. When the two copies are merged, that call is still in force.
At 33d1d67 the later stamp won, so this came with that fix. The [promise check](../runs/promises.md#an-abandonment-is-undone) found it.
