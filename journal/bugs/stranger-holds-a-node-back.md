# stranger-holds-a-node-back

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang, security
- **Found by:** the model review of 33d1d67
- **Cases:** `stale_header_keeps_a_node_starting`, `stale_header_from_a_stranger_keeps_a_node_starting`, `trickled_junk_stops_a_builder`, `strangers_do_not_keep_a_builder_from_a_fellow_builders_block`
- **Tests:** `a_stale_header_does_not_keep_a_node_starting`, `trickled_junk_does_not_stop_a_builder`, `silent_strangers_do_not_keep_a_builder_from_a_fellow_builders_block`

## How it showed

One header of a lost branch kept a node at -28 for as long as its sender liked. Junk at 12 kB/s kept a builder from building. Forty silent strangers held a fellow builder's block back for 82 s.

## Cause

Every link's claim was renewed by any progress at all, and transactions that had not been checked were progress. A builder that had dialled us ranked with strangers as a source.

## Fix

A start with evidence in hand waits 8 s at most for anything else. A builder's wait is earned only by new headers and checked pages, and by only so many of them between two
whole blocks. Sources are ranked by whether they are strangers, and not by who dialled.

## Cost

A builder gives up on a block that takes over 30 s to arrive, and may make a rival to it.
