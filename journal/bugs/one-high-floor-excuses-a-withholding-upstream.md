# one-high-floor-excuses-a-withholding-upstream

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_relay_leaves_an_upstream_that_withholds_everything`
- **Tests:** none

## Known issue

A relay keeps an upstream that withholds everything and claims a high floor, so its pool trails by up to 3.5 s.

## How it showed

An upstream passes on a builder's stamps and no package at all, and claims a high floor in one stamp of ten. After 60 s the relay still follows it, though it has an honest peer. Its pool is filled by audits alone, and trails by up to 3.5 s. Without the false floor the upstream is replaced. It breaks "It replaces a peer that stalls, withholds or sends junk".

## Cause

The floor in a stamp is not signed. The highest of the last 8 s excuses every miss (relay/src/gossip/feed/upstream.rs), while `fed_from` goes by the latest stamp, so the relay also counts itself as fully fed. Use the same floor for both. Proven by the control. f7429a71 has no feed.

## Left to try

No cure has been built. The idea under Cause is untried.
