# search-floods-a-large-network

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the simulator's census
- **Cases:** none
- **Tests:** `in_a_large_network_only_a_source_s_neighbours_spread_its_search`

## How it showed

With six slow builders among 12,000 nodes, a healthy one now and then got 10,000 urgent parcels in a second, and had a queue of up to 1.3 s. Nearly all were searches that had come three hops or more.

## Cause

A relay without a courier gives a search to all of its 16 links. If a fifth have none, each reaches three more that do the same. So one search came to nearly every relay, and those with couriers all took it to the builder whose turn it named. Every relay kept its allowance.

## Fix

Among more than 1,500 couriers, only the source's neighbours spread a search, and the others pass it along their routes. That is about 60 copies. In one run it took the healthy builders from 19,900 packets a second to 16,600. Nobody searches for a payment while most builders say that they are congested.

In such a network a search no longer finds a way that needs inbound links of two relays in a row beyond its source.
