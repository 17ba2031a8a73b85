# follower-misses-its-upstreams-own-package

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_follower_gets_its_upstreams_own_package_across_a_change_of_feed`
- **Tests:** none

## Known issue

A relay can lack its upstream's own package for two minutes, if that upstream changes its feed just then.

## How it showed

A wallet's relay sends a package, and loses its upstream before the feed has brought that package back. It follows its other peer at once. A relay that follows it still lacks the package after 20 s, though the builder and its only peer hold it. By the code it waits for a routine page, 40 to 120 s. A watch there sees nothing meanwhile. It breaks "its pool trails the builders' by about a second", and "fill any gap within 10 s".

## Cause

A relay leaves its own package to the feeds once it is delivered (relay/src/gossip/feed/outside.rs, and gossip/announcer.rs for payments). If its own feed skips that package, it goes into no batch, and no audit finds it missing, since it is pooled already. On release, send once to followers whatever the feed has not brought. That is by reading, and borne out by the control. f7429a71 has no feed.

## Left to try

No cure has been built. The idea under Cause is untried.
