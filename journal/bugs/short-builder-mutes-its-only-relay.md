# short-builder-mutes-its-only-relay

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of builders that stall under light traffic
- **Cases:** `gossiped_rescue_passes_a_builder_that_has_stalled`
- **Tests:** `one_that_lacks_time_has_no_followers_but_hears_its_relays_and_tells_its_fellow`

## How it showed

A package must reach the builders within ten seconds while its node keeps one honest outbound peer. One builder of ten had a hundredth of its time for 4 s, at 300 payments a second. It had caught up when its relay was given a rescue. The first builder had that after 11.7 and 14.3 s. With a stall of 3 s in every 9, no builder had any of that relay's 19 rescues and payments when the run ended, 11 to 35 s after them.

d8508d99 passes the case, and took at most 3.7 s with the repeated stalls. Relays with a courier or with carriers were on time.

## Cause

A builder that lacked time was treated as one that lacks bandwidth. It told each relay a floor that nothing meets, since its fellows would name the same. That is untrue of a relay that has no other way to them. It also told each fellow only a sixteenth of what it took, so among ten builders it would have passed on about half.

## Fix

Both now go by the line alone (`narrow_bytes` in `relay/src/gossip/announcer.rs`). A builder that lacks only time hears its relays, and tells its fellows as much as any other does.

## Cost

In the rig a short builder reads about 20,000 more offers a second. All of its offers take 3% of its main thread. A builder whose line is full still mutes its relays, as in d8508d99.
