# first-dials-jam-a-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `dials_are_spread_out_unless_a_parcel_waits_for_them`

## How it showed

9,600 nodes dialled each builder in the first seconds of a network, and [four machines never came up](../full-size.md#two-false-starts).

## Cause

Every node dialled every builder at its start, and again within 0.1 s of losing the link. A dial that timed out was made again at once.

## Fix

A dial that no parcel waits for is put off at random: by up to half a second for each builder beyond eight, which is 16 s for 40. After a failure it also waits three times as long as the failure took.
A node does not know the network's size, so the number of builders stands in for it. The slow path itself was not tried again.

## Cost

A rescue in a node's first seconds waits for handshakes, and the going price comes up to 8 s later. Couriers that have parcels, and the three links for summaries, still dial at once.
