# stranger-holds-a-node-back

- **State:** open
- **Rank:** 1
- **Kind:** crash or hang, security
- **Cases:** `stale_header_keeps_a_node_starting`, `stale_header_from_a_stranger_keeps_a_node_starting`, `trickled_junk_stops_a_builder`, `strangers_do_not_keep_a_builder_from_a_fellow_builders_block`
- **Tests:** none

## Known issue

One stale header keeps it at -28, and trickled junk stops a builder.
