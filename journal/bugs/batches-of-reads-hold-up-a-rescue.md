# batches-of-reads-hold-up-a-rescue

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of overload
- **Cases:** `batches_of_ancestors_do_not_hold_up_a_rescue`, `strangers_batches_of_reads_do_not_hold_up_a_rescue`
- **Tests:** `strangers_batches_of_reads_do_not_hold_up_a_rescue`

## How it showed

- **Steps:** Pool a payment with 490 outputs. 400 strangers each send a batch of 256 `getrawtransaction TXID 1`. A second later a wallet sends one `submitpackage`, by itself.
- **Expected:** The builder has it at once, as it does beside two such clients.
- **Got:** The builder lacks it after 10 s. Each client adds 0.11 s: 40 clients that repeated their batch held every acknowledgement for up to 4.4 s. The node used one core, and no turn of the main loop took over 0.01 s.

## Cause

One thread serves all connections. An answer of up to 500 items is written on it (`crates/daemon/src/rpc/plan.rs:21`). A batch writes 256 such answers without yielding (`crates/daemon/src/rpc/batch.rs:93` and `:108`). The wallet's request waits behind one such run of every other connection. Strangers' submissions have their own lane, but their reads do not. Lines are those of 5c6418f6.

## Fix

[Memory and time are taken before they are spent](../turns.md). The items of a whole trip decide whether a worker writes it, and a batch gives up the thread after each trip. Reads and dry runs take turns at the main loop, and a long list of outputs is looked up in the chain in slices.

Beside 200 strangers with batches of `getmempoolancestors`, a rescue had taken 11.7 s. The delay by long lists of outputs did not show on an empty chain, so no test guards those slices.

## Cost

An answer of over 64 items goes to a worker and back, where 500 did before.
