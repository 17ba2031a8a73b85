# builder-without-a-courier-offers-everything

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the metrics of a rehearsal with 424 real nodes
- **Cases:** none
- **Tests:** `builders_without_couriers_give_feeds_if_they_gossip_with_most_others`

## How it showed

In the calm, six fed relays heard 1 to 3.5 offers for each transaction, where the simulator gives 0.15. Each got about 40 second copies a second, which is nearly all of its [budget for what is overdue](../overdue-offers.md).
The two sampled builders without a courier had no followers, and hurried at nearly every tick. The four with one never hurried. The large runs turn off every fifth node's courier, builders' included. The simulator and `dense-relays` did so only for relays.

## Cause

A builder without a courier had its feed turned off, on the guess that no builder then has one. And it counted as cut off, since its courier heard no other. So it offered everything to all its relays as overdue, and had each of them list everything for it.

## Fix

Among more than eight builders, such a one gives a feed while it gossips promptly with eight others, and with half of all. Otherwise it offers everything, as before.

These are simulated, with ten builders, no courier anywhere, and seeds 1 and 2 where there are two figures.

| | Before | After |
|---|--:|--:|
| `feeds --nodes 60 --tx-per-s 100 --seconds 6`: offers for each transaction | 9.6 | 0.53 |
| A relay's µs for each, and a builder's | 53; 149 | 21; 90 |
| `bumps --nodes 40 --tx-per-s 20 --seconds 6`: offers | 4.7, 4.7 | 0.16, 0.17 |
| `one-honest-peer`, likewise: the rescues' p99 in s | 2.2, 2.4 | **3.4, 3.8** |
| `one-honest-relay` | 1.5, 1.5 | **2.1, 1.8** |

## Cost

Such a network now has the feed's [slower start of a siege](../overdue-offers.md#what-it-costs-and-wrong-guesses). The p99 of `withhold`, `bumps` and `orphans` did not change.
