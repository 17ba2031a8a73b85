# bystander-makes-ladders-fight

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `a_small_payment_in_their_cluster_does_not_make_ladders_bid_against_each_other`
- **Tests:** `a_small_payment_in_a_full_cluster_starts_no_fight`

## How it showed

- **Steps:** Pool a payout with 41 outputs, and somebody's payment of 200 sat from the last. Submit 40 closes with ladders from 1,000 sat, whose fee coins are the other outputs.
- **Expected:** All stay on their first rungs, as they do without the payment.
- **Got:** 31 of them pay their top rung of 2,048,000 sat. The payment is sent only once, and with 32 ladders it was still pooled at the end.

Six armed ladders of 25,000 to 30,000 vbytes on one cheat do the same beside a payment of 150 sat. They go from 80,000 sat to as much as 10,240,000.

## Cause

The payment is the cluster's worst chunk, and too small to make room. So each refusal names it and one pooled rung.
`Fellows::ahead_of` (`crates/saved/src/ladder/fellows.rs`) waits only if every conflict is a fellow's, so the ladder outbids both. The payment then fits again and comes back, and the loser meets the same refusal.

5c6418f6 fails even without the payment: the fix of `justices-bid-against-each-other` does not reach this. The model's `is_behind_fellows` has the same rule, so it demands this fight.

## Fix

A ladder waits whenever another ladder's rung that pays for the next block would have to go. It still outbids them if a third conflict double-spends it or its ancestors, or spends from that rung. The model has the same rule.

A bystander that the node has not seen [has a page of its own](unseen-bystander-raises-a-ladder.md).

## Cost

By reasoning, one look-up for each such conflict. No format changes.
