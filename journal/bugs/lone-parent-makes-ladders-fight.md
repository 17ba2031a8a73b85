# lone-parent-makes-ladders-fight

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `ladders_with_parents_that_overfill_a_cluster_do_not_bid_against_each_other`
- **Tests:** `a_waiting_ladders_parent_in_a_full_cluster_starts_no_fight`

## How it showed

- **Steps:** Pool a commitment with 33 outputs. For each, submit a claim of 300 sat with a ladder from 1,000 sat.
- **Expected:** All stay on their first rungs, as 31 do. There is no rival.
- **Got:** Within 2 s they bid 512,000 to 2,048,000 sat each. Claims of 3,000 sat cause no climb.

## Cause

A waiting ladder's claim enters the pool alone, takes the cluster's 64th place, and is its worst chunk. So each refusal names that claim and one pooled rung.
`Fellows::ahead_of` (`crates/saved/src/ladder/fellows.rs`) knows another ladder only by a rung among the conflicts. It takes the claim for a stranger's, and the ladder outbids both. The loser's claim then stays behind alone.

5c6418f6 fails too: the fix of `justices-bid-against-each-other` does not reach this.

## Fix

The lone claim is a bystander under the rule of [bystander-makes-ladders-fight](bystander-makes-ladders-fight.md). If only a builder pools it, the node finds it in the waiting ladder's record.

## Cost

None beyond that fix's.
