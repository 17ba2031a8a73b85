# flood-fills-a-builder-s-downlink

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `packages_reach_a_builder_in_time_while_couriers_flood_its_downlink`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

Strangers who send a builder large packages as fast as its connection carries them can make honest packages take over ten seconds to reach it: 21 s was simulated at 100 Mbit/s. With fewer than 20 builders, one flooded builder is enough to break the promise, though in these runs everything arrived in the end. Give builders far more inbound bandwidth than their traffic needs, or filter floods upstream.

## Cause

The attackers' inbound bytes fill one builder's downlink.

`ferro sim hostile --nodes 16 --builders 3 --tx-per-s 300 --seconds 30 --block-interval 60`, seed 1, at `6e5f521`. A temporary patch counted the bytes at each network card, and made chosen cards ten times as fast as `Costs::bits_per_s`.

| Ten times as fast | Late, of about 945 |
|---|--:|
| Nothing | 154 |
| Every card, the attackers' too | 0 |
| The honest nodes' cards | 0 |
| Their uplinks only | 130 |
| Their downlinks only | 0 |
| The downlink of builder 0 only | 0 |

Builder 0's downlink took 514 MB. Of that, 373 MB were courier offers from the `door-signatures` crowd, which is 100 Mbit/s for 30 s, and 51 MB were honest peers' deliveries. Its queue reached 6.8 s, which each message of an exchange waits anew. No other downlink's passed 0.7 s.

Our own serving does fill one uplink, that of relay 15: 495 MB, of which 303 MB were deliveries to honest peers, with a queue of 3.3 s. Once the downlinks were fast that queue was still there, and nothing was late.

The test was a smaller run at 25 Mbit/s. It had 215 of 459 late, and none if every card, or only builder 0's downlink, is ten times as fast. Seeds 2 to 4 had 3, 263 and 242 late.
With [slow gossip](../slow-gossip.md) its slowest took 9.95 s, so it now runs at 17 Mbit/s, where 136 of 398 are late.
Its `Undelivered` violations are transactions that the builders lacked ten seconds after the traffic ended. All of the ordinary traffic was confirmed later.

A simulated card has one queue for all links, of any length, and senders never back off. TCP would drop packets and share the wire otherwise, so real figures will differ. No real network was measured.

## Tried

A builder charged couriers without credit far more for each byte of a vain offer beyond 16 KiB, so that it paused their links for longer. Together they were then forgiven about 7 Mbit/s, or 2, instead of 320.

| In the test | Late, of 459 | The slowest, s |
|---|--:|--:|
| As it is | 215 | 24.2 |
| 16 operations more for each byte | 212 | 22.7 |
| 64 more | 212 | 19.3 |

It was not kept, since it would also pause an honest wallet whose large package is pinned. A charge comes only once the bytes have crossed the wire, and a paused link can still send its next offer.

A later fix does [pace what honest nodes ask for and pass on](honest-nodes-swell-a-flood.md), only during a flood and only on busy links. What is left is sent unasked: the first volley of `door-signatures` alone is 100 MB, which is 8 s at 100 Mbit/s.

## Why no fix is possible

The wire is full before the node sees a byte. Anyone may dial a builder, since a new wallet's node must be able to, and identities are free. Each new link can send its first window before it is judged, and a sender
that ignores TCP needs no link at all. So whoever has more bandwidth than the builder can fill its downlink, whatever the node does. Only a filter upstream can choose what crosses.
