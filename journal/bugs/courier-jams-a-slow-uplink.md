# courier-jams-a-slow-uplink

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `one_large_package_does_not_fill_an_uplink_for_good`, `large_packages_cross_a_slow_uplink`
- **Tests:** none

## Known issue

One large package is sent again for ever, and rescues do not arrive.

## How it showed

- **Steps:** Limit what the relay sends to 10 Mbit/s with `tc`. Submit one package of 380 kB, or eight.
- **Expected:** What happens with the courier off. All 40 builders then hold them within seconds, and one package costs 0.4 MB.
- **Got, with one:** Gossip brings it to all 40 in 4 s. The courier goes on sending it and fills the uplink: 90 MB in the 73 s that were watched. `holding` stays at 6 or less, for later small packages too. `builders_heard` falls to 6.
- **Got, with eight:** They do not arrive, although the link could carry all in 2.5 s. After 30 s and 39 MB, at most one was at the builders. In a longer run, a small rescue that was submitted meanwhile had not arrived after 30 s.

## Cause

A link counts as silent while it has no answer, even if its bytes are moving. After 1 s it is replaced (`crates/delivery/src/courier/link.rs:18`), and after 15 s it is closed (`:181`). Each time the offer starts again from its first byte (`courier/route.rs:134`), without first asking whether the builder has it by now. Forty copies share the uplink, so few ever finish. They also starve gossip and the node's own questions. Lines are those of 5c6418f6.
