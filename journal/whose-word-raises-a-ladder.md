# Whose word raises a ladder

## The problem

A climb cannot be taken back, and a ladder listened to every pool that it could hear: each builder's, and in a group each member's. So it paid for whichever was latest. Four bugs had a ladder pay 128,000 sat or more, where 1,000 would do, for a rival that had already gone: at [a follower](bugs/late-follower-raises-a-ladder.md) or [a builder](bugs/late-builder-raises-a-ladder.md) that lacked a block, [in a follower's pool](bugs/followers-own-pool-raises-a-ladder.md), and [in a parked call](bugs/late-follower-parks-a-dear-rung.md).

## The rule

A pool is a reason to pay more only if it may make the next block or is the one that wallets are shown, and only once it is known to have the latest block.

| Whose pool | Counts |
|---|---|
| A builder's, by its refusal | If its heartbeat had named our height before |
| A lone node's | Always |
| The leader's, or that of a member which is a builder | Unless another member has more work. A ladder that has not climbed yet also waits until a builder has named no higher tip. |
| Any other member's | Only for the first rung of a parked or fired ladder while there is no leader, with the same wait |

The first row is in `crates/delivery/src/sender/tallies.rs`, and the last two in `crates/saved/src/ladder/consent.rs`. The leader answers a call by its pool at once, so the gateway sends it none while it lacks a block that was shown.

Showing too low a rung is cheap: the builders answer with a quote, and that costs a round trip. So whoever is unsure shows the least rung.

## The other options

- **Hold back only a member that knows of more work.** That was the first fix. It missed pools that differ at one tip, and members that are cut off.
- **Have the leader check each request against its own pool.** Not built. It would refuse a builder's quote that only a follower can hear.
- **Have the gateway tell each member its tip.** Not built. It covers calls, and neither firings nor gossip.
