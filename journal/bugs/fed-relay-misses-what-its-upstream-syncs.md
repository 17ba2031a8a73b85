# fed-relay-misses-what-its-upstream-syncs

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_relay_gets_what_its_upstream_finds_by_pool_sync`
- **Tests:** none

## Known issue

A relay that starts with its upstream can lack much of the builders' pool for minutes.

## How it showed

A builder holds 180,000 payments, one minute of the peak. Two relays start, one behind the other, and the first is 80 ms from the builder. The first has them all after 7 s. The second stops at 65,000 to 99,000, and has no more 30 to 40 s later. It refuses a child of one with `bad-txns-inputs-missingorspent`, and no watch or armed record there can see the rest. In a mesh of two edge relays and four inner ones that started together, all four stayed at 73,072 for 100 s. There is no fault but the start. It breaks "its pool trails the builders' by about a second", and "fill any gap within 10 s". With `gossip.feed = false` at the second it has all at once.

## Cause

What a fed relay finds by pool sync goes into no batch (relay/src/gossip/feed/outside.rs), is in no audit, and is offered only to its own upstream and to peers without a feed. The second relay's one pass has ended by then. Only routine pages are left, every 40 to 120 s and of at most 1,024 offers (gossip/sync.rs), and a full one starts no pass. Pass finds on to followers, or send `Undone` to fed neighbours when a pass has found much, and start a pass when a routine page is full. That is by reading, and borne out by the control. f7429a71 passes.

## Left to try

No cure has been built. The idea under Cause is untried.
