# replaced-waiting-payment-stays-in-view

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer, security
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_pooled_rival_takes_a_waiting_payment_out_of_view`, `a_waiting_rival_takes_a_waiting_payment_out_of_view`
- **Tests:** `a_rival_hides_a_waiting_family_for_as_long_as_it_is_shown_itself`, `only_the_last_of_many_waiting_bumps_is_shown`

## How it showed

A payment is acknowledged as `waiting`. A rival replaces it at the builder without ending its record, because it adds a coin or comes from another node. The payee's history then has both, and `gettxout` has the outputs of both. If the rival waits too, `gettxspendingprevout` names the replaced payment.

So a wallet that bumps counts its change twice, and a stranger can show a payee a payment that no builder holds. With room in the pool only the rival shows. The fix of [electrum-hides-a-waiting-broadcast](electrum-hides-a-waiting-broadcast.md) caused this: 5c6418f6 shows a pooled rival alone.

## Cause

The view looked for a pooled rival only if the record was neither under the floor nor unjudged. It never looked for a rival that was itself kept out, and a rival's arrival told an index nothing about the payment.

## Fix

No two transactions that are shown spend one coin. A pooled one always wins. Among those that are kept out, the record with the better feerate wins, and then the later. A loser's descendants are hidden with it, and one that is hidden hides no other. Every reader asks `crates/saved/src/outside/rivals.rs`, which works that out afresh.

When a transaction enters or leaves the pool, or a waiting record changes, `getpoolchanges` also names its saved rivals and theirs. So a payment comes back into a history once its rival has gone.

## Cost

Not measured. While an index follows the node and some record waits, each change of the pool looks its coins up in the catalog, and reads the records that contest them.

The view errs toward hiding. A transaction with more than 16 better records above it is hidden even if they all are. A waiting bump of a payment that is still in this pool is hidden until one of them moves, as in 5c6418f6. A ladder ranks by its dearest rung.
