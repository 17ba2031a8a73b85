# pleas-have-the-chain-fetched-for-nothing

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_row_of_pruned_relays_brings_a_builder_to_the_tip_and_fetches_no_old_block`

## How it showed

A dishonest builder could have any pruned relay fetch its whole chain again, as fast as the links allowed, for one [plea](two-pruned-relays-carry-no-branch.md) of 107 bytes for each 256 MiB.
It needed to take none of it. In a test, 20 pleas for the same 64 blocks had each of two relays fetch 1,280.

## Cause

The pause that was to double began only when an errand ran out of time. It never did if the base moved on, if the plea lapsed first, or if the link ended.

The tests missed that. Their asker ended its own link after a minute, so that the later pleas went nowhere. It now keeps the link.

## Fix

A relay notes the bytes that it fetches for each builder, and each byte that the asker takes pays for 64 of them. While any are unpaid it fetches more only after a pause, which doubles from 30 s to ten minutes.
That account outlives the plea and the link.

## Cost

A lying builder can still have each relay fetch 256 MiB five times in the first eight minutes, and then once in ten. For more it must download a 64th of it from each relay.
An honest builder that already holds a block's transactions takes only their short ids. If they average over 384 bytes that pays too little, and it waits.

## Later

No relay fetches pruned blocks again any more, and pleas are gone. A relay hands over its [snapshot](../snapshots.md) and the blocks that follow it.
