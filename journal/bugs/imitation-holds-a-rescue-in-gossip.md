# imitation-holds-a-rescue-in-gossip

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `strangers_at_two_relays_in_a_row_cannot_hold_it_for_ten_seconds`

## Known issue

Junk that is no heavier than a rescue and outbids it, fed at over 4 MiB/s to two relays in a row, holds the rescue in gossip for 19 s or more. The attacker needs many links to both relays, on every path to the builders. Leave the courier on, which takes a payment after 8 s, or use `submitpackage`.

## Cause

A flooded relay offers at a fixed rate, and shares that among the links that brought the packages. At the second relay the rescue and the first relay's junk come by one link, and nothing tells them apart. So the rescue waits for three times the backlog that it finds. [crowds.md](../crowds.md) has the orders that were tried, and the [threat model](../../docs/threat-model.md#gossip-alone) has the variants.

Its test used to allow 30 s. It now demands ten, and still fails for real beyond 30.
