# gossip-misses-events

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `gossip_does_not_notice_that_a_full_cluster_has_room`, `relay_believes_that_it_holds_what_a_reorganization_took`, `relay_believes_that_its_neighbour_still_has_what_came_back`
- **Tests:** `a_refused_package_gets_in_when_any_member_leaves_its_full_cluster`, `what_confirmed_and_was_undone_without_returning_spreads_again`, `what_lost_to_a_rival_in_a_block_that_was_undone_spreads_again`, `a_package_too_cheap_to_restore_comes_back_at_once_if_it_outbids_its_own_rival`

## How it showed

With the courier off, a builder lacked a package that it would take, until a routine page of pool sync came upon it. That took a full cluster that lost a member, or a reorganization within eight seconds of the package spreading.

## Cause

A node asked its neighbours again only when the very transaction that a refusal had named left its pool. But any member makes room in a full cluster.

A relay remembers for eight seconds that it has a transaction, and which neighbours do. It went on believing that of one that had confirmed and was undone, and it went on believing it of its neighbours when a block took the transaction from all of them.

## Fix

Any departure from a cluster that has won a conflict is a vacancy. A relay forgets who has a transaction when that leaves its pool unconfirmed, and forgets it of all transactions at a reorganization.

A random history then showed one more. A package replaced a payment by the fee of a sibling, and left a rival that the payment outbids. The payment was too cheap to be stored for restoring, and nothing
left the pool afterwards. So a coin that such a package leaves cheaper is a vacancy too.

Forgetting at every confirmation would have been simpler, but then each node would download again whatever a block confirmed while it was still spreading.

## Cost

A few more questions about vacant coins, and some needless offers just after a reorganization.
