# spends-of-a-waiting-record-hang-the-node

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of strangers and crowds
- **Cases:** `asking_for_the_spends_of_a_waiting_record_does_not_hold_up_a_rescue`, `spends_of_too_many_waiting_records_are_refused_only_to_outsiders`
- **Tests:** `all_the_coins_of_a_waiting_record_take_no_more_effort_than_one`, `a_slice_of_a_listing_has_fewer_records_if_they_are_large`, `spends_of_too_many_waiting_records_are_refused_only_to_outsiders`

## How it showed

A stranger broadcasts a transaction of 1,400 inputs, and a small rival of its last coin, so that the record waits. It then makes one call of `gettxspendingprevout` with those coins, 50 times over. No rescue was acknowledged in 12 s. With each coin only once, the call took 1.0 s. 5c6418f6 does not have this bug.

## Cause

For each coin, the node listed all the record's inputs and judged the whole record again, so the cost was outputs times inputs. Every other reader of waiting records also counted a look as one item, however wide the record was.

## Fix

Reads are measured by the *effort* that they spend on records, which is counted in the one place that fetches them.

- One call judges each transaction once.
- A trip of reads, a slice of a listing and a reply of `getpoolchanges` each end after a few milliseconds' effort.
- `gettxspendingprevout` describes one moment, so it cannot be sliced. A stranger's or a reader's call ends with an error after about a tenth of a second's effort.

The count is the same on every run. A clock would have let the scheduler decide which reads share a moment.

One look at one transaction is still never cut short. It reads each open record that holds the transaction until one is shown, and up to 16 rivals.

## Cost

A stranger or a reader that asks about more than some 120 very wide waiting records, or some 5,000 small ones, must split its call. Those numbers are reasoned. Wallets have no such limit.
