# replaced-waiting-payment-stays-in-view

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer, security
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_pooled_rival_takes_a_waiting_payment_out_of_view`, `a_waiting_rival_takes_a_waiting_payment_out_of_view`
- **Tests:** none

## Known issue

At a relay whose pool is full, Electrum histories and `gettxout` can show both a payment and its replacement.

## Conditions

A payment is acknowledged as `waiting`. A rival replaces it at the builder without ending its record, because it adds a coin or comes from another node. The payee's history then has both, and `gettxout` has the outputs of both. If the rival waits too, `gettxspendingprevout` names the replaced payment.

So a wallet that bumps counts its change twice, and a stranger can show a payee a payment that no builder holds. With room in the pool only the rival shows. The fix of [electrum-hides-a-waiting-broadcast](electrum-hides-a-waiting-broadcast.md) caused this: 5c6418f6 shows a pooled rival alone.

## Cause

`kept_out` (`crates/saved/src/status.rs`) looks for a pooled rival only if the record is neither under the floor nor unjudged. A rival's arrival does not have a record under the floor judged again. Nothing looks for a rival that is itself kept out, and `kept_out_spender` (`outside.rs`) gives the first that it finds.

## Cure

Hide whatever has a pooled rival. Of two rivals that are kept out, show only the one that would replace the other. When a transaction enters the pool or is saved, judge the kept-out records that spend its coins again, so that `getpoolchanges` tells the index. This was not tried.
