# squeezed-builder-recovers-slowly

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the simulator's squeeze
- **Cases:** none
- **Tests:** `builders_with_twice_the_packets_that_they_need_recover_from_a_squeeze`

## Known issue

A builder whose network passes only twice the packets that it needs can stay slow for a minute or more after an overload, and a few payments then take over ten seconds. Give builders several times that, and use `submitpackage` for anything with a deadline.

## How it showed

`ferro sim squeeze --nodes 30 --builders 6 --seconds 10 --tx-per-s 10` times 241 packages from 30 s after the squeeze. One payment took 13 s, and the slowest rescue 6.1 s. Two builders still had queues of over a second.
Real nodes with 1.5 times their need also [kept full queues](../silent-builders.md#more-runs-of-real-nodes), though nothing timed there was late.

## Cause

This is what is left of [slow-builders-do-not-recover](slow-builders-do-not-recover.md). A slow builder is still sent about twice its usual packets. In a trace, the largest additions were the couriers' checks, rescues' retries, and gossip's second copies. The late payment itself was not traced.

## Tried

[Four changes](../silent-builders.md#in-the-simulator) stopped the overload from spreading. Then we had a courier ask nothing between rounds on a link that lags. The builder's packets stayed the same, a payment was still late, and `a_busy_courier_that_is_read_slowly_keeps_up` failed. It was not kept.

## Left to try

- Ask a lagging builder about all open parcels in one check, at doubling waits.
- Take a payment's last resort earlier by the link's lag. It now comes after 7.5 s, which assumes a quick link.
