# old-transactions-fill-the-strangers-quota

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent test of connectors
- **Cases:** `confirmed_transactions_sent_again_do_not_shut_out_a_justice`
- **Tests:** `a_strangers_call_with_nothing_new_saves_nothing`, `bytes_that_no_fee_pays_for_shut_out_no_broadcast`, `a_rescue_does_not_rest_on_a_record_that_has_anothers_child`

## How it showed

- **Steps:** The chain has somebody's large payout, and some spends of it. Call `broadcast_package` with the payout and a different two of the spends each time. Then broadcast a justice at 350 sat/vB.
- **Expected:** The justice is saved.
- **Got:** `storage-failed`. The default 1 GiB was full in under 50 s.

## Cause

A package with nothing new was saved as a new record whenever its list of members was new. Nothing tied a stranger's bytes on disk to a fee.

## Fix

A stranger's call saves nothing if each member has confirmed, or is in a stranger's open record. A package with one childless transaction is still saved if only larger packages have it, so that a rescue need not travel with what somebody else has added.

That alone is not enough: other people's pooled transactions, and a large parent under a small child, also make records large for nothing. So the last quarter of the quota is only for records that pay a sat for every four bytes that they add, beyond the fees of what they replace. [Settled records](strangers-shut-out-an-electrum-broadcast.md) no longer count at all.

## Cost

A stranger's package that had wholly confirmed before the call has no status, and no record for a reorganization to reopen. An attacker who really offers the minimum feerate on a quarter of the quota, 0.67 coins by default, can still fill it until blocks take those transactions.
