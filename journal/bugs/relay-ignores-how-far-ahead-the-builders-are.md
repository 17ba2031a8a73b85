# relay-ignores-how-far-ahead-the-builders-are

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_relay_that_hears_of_many_blocks_that_it_lacks_gives_no_reads`
- **Tests:** `a_relay_gives_no_reads_once_most_builders_have_signed_many_blocks_that_it_lacks`, `a_few_blocks_that_a_relay_lacks_get_their_minute_only_if_they_are_news`, `one_builder_that_is_far_ahead_stops_nothing`

## How it showed

- **Steps:** Kill the peer. The builder makes 20 blocks.
- **Expected:** -28 soon after the next heartbeat, since 20 is more than twelve.
- **Got:** It answers from the old tip for 60 s, and for 30 s without `may_be_stale`, with 1 of 1 builders heard. It had not fetched the blocks by then.

## Cause

`crates/sync/src/readiness/mod.rs:262` and `next_state` count only blocks that have arrived or are arriving. The heights in heartbeats start only the 30 s timer of `freshness.rs`. Lines are those of 5c6418f6.

## Fix

One function, in `crates/sync/src/readiness/standing.rs`, says how the tip stands to the tips of more than half of the builders that are heard. Reads, `may_be_stale` and `/health` all go by it, and `is_ready` does not, so the node goes on saving and climbing. A lead of three blocks gets a second, or a minute if it is at most twelve and the node was level just before.

## Cost

More -28 and 503 at a node that is behind. The work is one pass over the builders for each heartbeat, as before; it was not measured.
