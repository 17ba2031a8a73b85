# gateway-ends-on-a-late-members-event

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `gateways_last_event_is_not_a_late_members_word`
- **Tests:** none

## Known issue

If a member is cut off just as a block comes, the last event that a gateway gives for a confirmed package can be `waiting` or `saved`, with no `missed` after it.

## Conditions

A follower loses its links, and the others confirm a package. Within the next half second the follower loses the package from its pool, to a rival or by eviction. The gateway tells `saved`, `confirmed`, `displaced` and `waiting`, and nothing more after the follower has the block. A wallet that follows `/events` takes the package for unconfirmed, and is given a quote to pay.

A record of a network under faults showed it for six packages at one eviction. Another ended on `saved`, which means pooled, from a member that applied a repeat late.

## Cause

`Echoes::note` in `crates/gateway/src/events/echoes.rs` passes on the news of a member that has yet to tell `confirmed`, and relies on that member to take it back. By then the member is no longer heard, so `read_stream` in `crates/gateway/src/streams.rs` skips its `confirmed`. `count_gaps` in `crates/gateway/src/view.rs` sees no gap, since another member was heard throughout. `counts` in `streams.rs` also passes on an unheard member's `saved` without the event that follows it. By reading, a member that dies after its stale event does the same.
