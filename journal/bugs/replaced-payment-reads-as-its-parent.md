# replaced-payment-reads-as-its-parent

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of full relays
- **Cases:** `a_restarted_node_gives_no_transaction_for_another`
- **Tests:** `a_beaten_transaction_is_not_taken_for_its_parent_after_a_start`

## How it showed

A wallet sent three chained payments and bumped the second. For two seconds after a restart, `getrawtransaction` of the second or third gave the first's bytes. 5c6418f6 does not do that.

## Cause

The lookup takes the first transaction of a family. A beaten transaction had been removed from its own family, which left its parent first.

## Fix

A record supplies a family only if it still offers the transaction that was asked for.

## Cost

None.
