# builders-that-meet-only-at-relays

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_builder_does_not_start_a_chain_with_the_emptied_relay_that_leads_to_its_fellow`

## Known issue

If no builder publishes an address, one that comes back with an old or empty disk, together with every node that it names, can answer and build from their old tip until another builder is heard. Publish at least one builder's address in the network file.

## Cause

Such builders never link to each other, so a cold start can only go by the named nodes. The relay between them does not know that another builder will dial it.

## Tried

Asking for every fellow's tip is what cures [the same fault](ready-without-evidence.md) where one address is published. Here no builder could ever have that, so such a network would never start by itself.
