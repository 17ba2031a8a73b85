# wrong-status-says-it-is-sure

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `a_status_is_not_that_of_a_replaced_package`, `two_emptied_nodes_do_not_vouch_for_each_other`
- **Tests:** `without_a_leader_nothing_is_denied_and_the_chain_is_still_read`

## How it showed

With one node's disk full, a package whose bump had been acknowledged was `waiting`, with `may_be_stale: false`. With `copies = 3`, two
emptied nodes and the third down, a saved package was unknown.

## Cause

A status was sure once enough nodes had *answered*, but "unknown" is also what a node says of a record that it has ended. And a node counted
as complete after a refill from others that had lost their own copies.

## Fix

A status is sure only if enough complete nodes *agree* on it. A node is complete once it has been refilled from that many complete nodes, or
from all the others. So that this stricter rule is met soon on a bad link, those refills add up while the node stays up, and a repair
repeats a call whose connection broke.

## Cost

More statuses say `may_be_stale`, such as for a package that only one of the two running nodes has yet. With more than three nodes, a gateway
that starts while one is down is sure of nothing until that one returns, as was already so with three.
