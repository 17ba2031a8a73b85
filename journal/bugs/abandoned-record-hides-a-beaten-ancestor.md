# abandoned-record-hides-a-beaten-ancestor

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a property of the ledger, once that had been given the node's own rule
- **Tests:** `a_record_that_was_abandoned_before_a_bump_keeps_no_ancestor_from_being_beaten`

## How it showed

A wallet saves a payment, a package of that payment and one child, and another child apart. It abandons the package, and then bumps the payment. Once the bump is out of the pool, the other child's record offers the beaten payment again.

## Cause

An ancestor counted as beaten only if every later record that had it was superseded. The abandoned package never is.

## Fix

A record that was abandoned before the bump has no say. But one that had taken the ancestor over from the superseded record still has, since it shows that nothing was lost there. The first form of this fix left that out, and the audit failed it in seeds 308 and 4331.

## Cost

None that was measured.
