# waiting-child-of-a-hidden-parent-stops-the-electrum-index

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of full relays
- **Cases:** `two_packages_at_a_full_relay_leave_histories_answering`
- **Tests:** `a_child_that_a_sibling_pays_for_is_shown_with_all_its_parents`

## How it showed

Two cheap packages at a full relay made every client's history fail with -28 until the node restarted. 5c6418f6 passes this case.

## Cause

A record that only another's child pays for was shown one transaction at a time. Its child was shown, and that child's other parent was not. The index then waited for ever to learn which scripts the child spends from.

## Fix

Such a record is shown or hidden as a whole. And no transaction is shown unless each of its coins can be looked up, so an invalid import cannot stop an index either.

## Cost

One more lookup for each coin of a waiting transaction that is read. It was not measured.
