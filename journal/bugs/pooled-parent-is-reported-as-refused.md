# pooled-parent-is-reported-as-refused

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a check against other programs' public reports
- **Cases:** `pooled_parent_is_not_listed_as_refused`
- **Tests:** `pooled_parent_is_not_listed_as_refused`

## How it showed

A commitment was pooled with the partner's child, and the wallet's own child paid too little. The commitment got the child's error in `submitpackage` and `broadcast_package`, and `allowed: false` in `testmempoolaccept`. The wallet could not tell that its commitment was out.

## Cause

Every member was given the package's one refusal.

## Fix

A client's refusal lists the members that are pooled or confirmed, and those are shown as in an acceptance. The list is made [where every reply passes](../../crates/saved/src/calls/pairing.rs), and not in the pool, so it covers ladders, quotas and groups too, and costs a peer's refusal nothing. A member that is at fault is not listed. Nor is any, if none would be left to bear the refusal.

## Cost

A program must look at every entry of `testmempoolaccept`, or at the child's, and no longer at the first alone.
