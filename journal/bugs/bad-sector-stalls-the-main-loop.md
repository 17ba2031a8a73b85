# bad-sector-stalls-the-main-loop

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** a model's test of failing disks under ladders
- **Cases:** `bad_sector_under_one_ladder_delays_no_other_rescue`
- **Tests:** `no_read_is_tried_again_once_the_coins_are_given_up`

## How it showed

One sector of `chain/ledger` gave EIO. It had the coin of one ladder of 40 rungs. At the next block the node stood still, and another wallet's rescue had not reached the builder after 10 s. An unrelated ladder that was at its deadline showed its top rung 31 s late, after 1,100 failed reads. That was 8 s with 11 rungs, and 32 s with ten such ladders. While all reads of `chain/` failed, a ladder never climbed in eight blocks and 32 s, and missed its deadline. If the same bytes are zeroed, the rescue is in time.

A node whose coins are damaged is to go on saving, offering and climbing, and a rescue is to arrive within ten seconds.

## Cause

`read_at` in `crates/store/src/chain/file.rs` sleeps for 111 ms in all before it gives up, on the main loop too. It did so anew for every lookup, although the first failure had shown the coins to be unreadable. Reconciling a ladder looks its coin up several times for each rung.

## Fix

Once the coins are given up, a lookup reads once and does not sleep.

## Cost

None. Each lookup still waits as long as the disk itself takes to fail.
