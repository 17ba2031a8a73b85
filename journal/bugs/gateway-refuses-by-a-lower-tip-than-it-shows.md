# gateway-refuses-by-a-lower-tip-than-it-shows

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of groups
- **Cases:** `gateway_refuses_nothing_by_a_lower_tip_than_it_shows`
- **Tests:** `a_leader_below_the_tip_that_was_shown_refuses_nothing_for_good`

## How it showed

- **Steps:** Cut both followers off from the leader and the builder. Make block 2, and read the height at the gateway. Wait for the new leader. Spend an output of that block. Submit a transaction that is locked until it.
- **Expected:** Success, or -28. `testmempoolaccept` gives -28.
- **Got:** `bad-txns-inputs-missingorspent` and `non-final`, while the same gateway shows height 2 and that coin with one confirmation. A double spend of that block's payment gets `success`. The refusals lasted 11 s, until the new leader called itself stale.

## Cause

Only reads are compared with the work that has been shown (`crates/gateway/src/reads.rs`, `ask`). Any refusal of the leader is a verdict (`changes.rs:302`). Lines are those of 5c6418f6.

## Fix

Changes now go by the same test of the tip as reads. While the leader is not known to have the blocks that were shown, or is on a rival tip with the same work, none of its refusals is a verdict, except for a call that cannot be decoded. That holds for packages, payments, ladders and armings, and for a lone node. The gateway parks a submission at every member, and asks again once the leader has the block or another leads. If its time runs out, the client gets -20 or -28, with any quote.

A success still stands, even for a double spend of that block's payment. It is true, since the record is on a majority of disks, and becomes `conflicted` with the block. Keeping all calls from such a leader would stop the rescues of a lone node, which cannot park.

## Cost

While the leader lacks a shown block, a call that it refuses takes five times `patience_ms` and gets no final answer.
