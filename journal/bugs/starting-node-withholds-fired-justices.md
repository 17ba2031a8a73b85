# starting-node-withholds-fired-justices

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model review of delivery
- **Cases:** none
- **Tests:** `a_starting_node_hands_its_fired_justices_to_the_builders`

## How it showed

A node that could not become ready gave a restarted builder none of its 200 fired justices, which had costly signatures.

## Cause

A node sends only witnesses that it has verified. Fired and imported records were verified only when they were judged, and a starting node judges nothing.

## Fix

It verifies them for the courier too.

## Cost

A slow start spends that CPU earlier.
