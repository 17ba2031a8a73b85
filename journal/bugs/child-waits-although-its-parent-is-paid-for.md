# child-waits-although-its-parent-is-paid-for

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** `a_child_follows_the_parent_that_its_sibling_paid_for`
- **Tests:** none

## Known issue

If a full pool refuses a child together with its cheap parent, and another child then pays for that parent, gossip does not bring the first child again. It can stay out until the next block, although it now beats the floor. Leave the courier on, or pay enough for the parent as well.

## Cause

The refusal was right when it was made. When the parent enters with another child, the neighbour has no reason to offer the first one again, and the full pool does not ask for it. Only a routine page of pool sync, or the refill after a block, finds it.

The [promise check](../runs/promises.md) found it, as a package that was 18 s late at every builder. With two nodes and no fault it was still missing after 30 s. 33d1d67 does the same.
