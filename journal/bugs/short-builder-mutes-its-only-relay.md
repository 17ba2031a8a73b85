# short-builder-mutes-its-only-relay

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of builders that stall under light traffic
- **Cases:** `gossiped_rescue_passes_a_builder_that_has_stalled`
- **Tests:** none

## Known issue

For 12 s after a builder was last short of time, a relay that has no other honest peer, no courier and `gossip.express = false` delivers nothing. Leave the courier or `express` on.

## How it showed

A package must reach the builders within ten seconds while its node keeps one honest outbound peer. One builder of ten had a hundredth of its time for 4 s, at 300 payments a second. It had caught up when its relay was given a rescue. The first builder had that after 11.7 and 14.3 s. With a stall of 3 s in every 9, no builder had any of that relay's 19 rescues and payments when the run ended, 11 to 35 s after them.

d8508d99 passes the case, and took at most 3.7 s with the repeated stalls. Relays with a courier or with carriers were on time.

## Cause

By the code: a builder that sheds tells each relay a floor that nothing meets (`tell_floors` in `relay/src/gossip/announcer.rs`), since its fellows would name the same. That is untrue of a relay that has no other way to them. `ferro_builder_shedding` was 1 throughout the repeated stalls.

d8508d99 mutes relays too, but only for a backlog in the intake or a narrow line. Now any 1.5 s of waiting payments can begin it, and any 0.6 s of waiting work prolongs it (`review_time` in `relay/src/congestion.rs`).
