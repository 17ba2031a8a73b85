# woken-relay-outbids-its-own-dead-record

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for a woken relay's ladders](woken-relay-raises-a-ladder-for-nothing.md), whose page admitted it
- **Cases:** `woken_relay_outbids_no_dead_record_of_its_own`
- **Tests:** none

## Known issue

At a relay that is catching up after a pause, a new ladder pays to outbid one of that relay's own saved packages, although a missed block has ended it. It pays no more than its top rung.

## How it showed

The relay had saved a payment of 100,000 sat, and slept through the block that spent another of its coins. Its link stayed silent for 1.6 s after it woke. A ladder on the same first coin then paid 256,000 sat, where 1,000 would do. Without the silence it paid 1,000.

A ladder is to show the cheapest acceptable rung that makes the next block.

## Cause

`rung_on_old_tip` in `saved/src/ladder/choice.rs` makes an exception for a first call that replaces a saved record, since the call ends that record. The old pool then chooses the rung.

## Left to try

Answer such a call with -28 until the relay has the tip, unless its deadline is near. No cure has been built.
