# relay-ignores-how-far-ahead-the-builders-are

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_relay_that_hears_of_many_blocks_that_it_lacks_gives_no_reads`
- **Tests:** none

## Known issue

A relay that gets no blocks answers from its old tip for a minute, although heartbeats tell it that it is far behind.

## How it showed

- **Steps:** Kill the peer. The builder makes 20 blocks.
- **Expected:** -28 soon after the next heartbeat, since 20 is more than twelve.
- **Got:** It answers from the old tip for 60 s, and for 30 s without `may_be_stale`, with 1 of 1 builders heard. It had not fetched the blocks by then.

## Cause

`crates/sync/src/readiness/mod.rs:262` and `next_state` count only blocks that have arrived or are arriving. The heights in heartbeats start only the 30 s timer of `freshness.rs`. Lines are those of 5c6418f6.
