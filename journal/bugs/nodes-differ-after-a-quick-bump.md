# nodes-differ-after-a-quick-bump

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check
- **Cases:** none
- **Tests:** `a_wallet_that_calls_a_member_itself_gets_a_right_answer_or_a_clear_error`, `a_group_is_linearizable_and_the_judge_would_notice_if_not`

## How it showed

The profile `gateway` broke G5 with seed 9414. With no fault, 40 packages were sent to one of a gateway's nodes and bumped there within 1.2 s. After 30 s the others still lacked 18 of the superseded records, and the gateway compared them twice a second. No open record was missing. At bce0f29 the nodes agreed in 1 s.

## Cause

It came with the mark that keeps a superseded record out of a node that lacks its bump. A routine repair leaves out the last half second, and so the bump. The record was then refused as `buried`, which the gateway remembers for ten minutes.

## Fix

A repair that finds an ended record to copy compares again with nothing left out, so that the bump goes first.

## Cost

One more comparison in those repairs. If the bump is itself bumped between that listing and the copy, the ended records can still be missing for ten minutes.
