# gateway-ends-on-a-late-members-event

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `gateways_last_event_is_not_a_late_members_word`
- **Tests:** `a_node_that_lacks_the_block_does_not_reopen_a_confirmed_package`

## Conditions

A follower loses its links, and the others confirm a package. Within the next half second the follower loses the package from its pool, to a rival or by eviction. The gateway tells `saved`, `confirmed`, `displaced` and `waiting`, and nothing more after the follower has the block. A wallet that follows `/events` takes the package for unconfirmed, and is given a quote to pay.

A record of a network under faults showed it for six packages at one eviction. Another ended on `saved`, which means pooled, from a member that applied a repeat late.

## Cause

`Echoes::note` in `crates/gateway/src/events/echoes.rs` passes on the news of a member that has yet to tell `confirmed`, and relies on that member to take it back. By then the member is no longer heard, so `read_stream` in `crates/gateway/src/streams.rs` skips its `confirmed`. `count_gaps` in `crates/gateway/src/view.rs` sees no gap, since another member was heard throughout. `counts` in `streams.rs` also passes on an unheard member's `saved` without the event that follows it. By reading, a member that dies after its stale event does the same.

## Fix

While the last word on a package is `confirmed` or `conflicted`, a member that has yet to say so is not heard on its being open: `saved`, `displaced`, `waiting`, `restored` or `climbed`. Only `revived` reopens it. The gateway already had that rule for endings. Waiting for the member to take its event back would not do, since it may die first.

## Cost

A rival that only the late member saw, after the block, is not told.
