# refused-child-saves-its-refused-parent

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent attempt to break the fixes for strangers
- **Cases:** `two_refused_broadcasts_pay_nothing`
- **Tests:** `two_refused_broadcasts_pay_nothing`

## How it showed

On one Electrum connection a parent is refused for fee, and its obstacle then goes. Its child is refused too. The wallet has heard two refusals, yet the parent is saved and the builder holds it. 5c6418f6 did not have this.

## Cause

The fix of [free parents](free-parents-part-a-parent-from-its-child.md) sent the parent again as a call of its own, and hid the outcome.

## Fix

The child is sent alone. Only if the node has forgotten its parents are they sent again, in one package with it.

`rememberparent` was rejected. A gateway does not pass it on, and the child could overtake the check of the parent's signatures.

## Cost

By reasoning, a child whose parent was forgotten takes one more round trip to the node. Any other child takes one call fewer.
