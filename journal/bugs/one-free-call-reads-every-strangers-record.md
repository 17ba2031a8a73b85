# one-free-call-reads-every-strangers-record

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of connectors
- **Cases:** `confirmed_transactions_sent_again_do_not_stall_the_node`
- **Tests:** `a_call_reads_no_record_that_only_shares_its_parent`

## How it showed

- **Steps:** The chain has a small transaction, its child that pays out to 2,900 people, and their spends. Call `broadcast_package` 11,000 times, with the first two and a different pair of the spends. That takes about 35 s. Then send only the small transaction, again and again, on 32 connections.
- **Expected:** No effect, as when the repeated transaction is an unrelated one.
- **Got:** Each such call of 400 digits takes the node 1.5 s. A wallet's rescue over JSON-RPC takes 3 to 6 s, and a client's 7 s. A new block is not shown for over 10 s, and once for over 15. In two runs of three the node took itself for paused: `/health` was 503, and in the one that asked, histories were -28. No rescue took over 10 s. More addresses were not tried.

## Cause

To find the records that it supersedes, a call read every wanted record that spends one of its coins. That included the records which hold the very same transaction, and so are no rivals. The search for saved parents likewise read every open record that had a confirmed parent.

## Fix

The index already knows which records have a transaction, so those are skipped unread, as are the other role's. No record is read for a parent that is confirmed or pooled. Each search of a stranger's call for rivals or holders reads at most 256 records or 4 MiB, the open and latest first. [A call with nothing new](old-transactions-fill-the-strangers-quota.md) no longer makes the crowd.

## Cost

A stranger's bump that beats more records than that leaves the rest saved.
