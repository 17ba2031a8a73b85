# old-carrier-strands-resent-payments

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** none
- **Tests:** `a_builder_that_restarts_reads_a_ruled_out_block_that_only_strangers_stand_on`, `carriers_bring_a_block_of_payments_back_as_fast_as_builders_take_them`, `the_courier_brings_back_all_the_payments_of_a_block_that_carriers_drop`

## How it showed

The builders ruled out a block of 3,000 payments, and restarted. Behind a carrier of 5c6418f6, the payments came back at 4 a second, and not at all with `when_gossip_fails = false`. Behind a new carrier they came at 66 a second. 5c6418f6 brought all back in 3 s, by courier.

## Cause

Since 8b05e7d5 such payments [go through carriers](../carrying-what-has-confirmed.md), and an old or pruned carrier drops them. Three faults made that matter:

- The builder never read the ruled-out block again. It took every stored block of a stranger's branch for one that it had seen.
- The courier's last resort is rationed, on the ground that gossip will bring the rest. But gossip does not carry what has confirmed.
- A retry that works gets most of its budget back. A confirmed parcel was forgotten before that refund.

## Fix

A node reads a ruled-out block that a peer stands on, once in each run, from its own disk if it can. That needs neither the wallet's node nor a carrier, so it also works when privacy comes first. A confirmed payment that is overdue needs no turn at the courier, and the refund comes first.

The first case needs the old program, so the tests drop the parcels in its place.

## Cost

Once carriers have been silent for 4.5 s, the builders learn the source of all those payments, unless the operator has forbidden that. Nothing was measured.
