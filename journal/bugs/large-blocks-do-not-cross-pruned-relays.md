# large-blocks-do-not-cross-pruned-relays

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_large_block_crosses_pruned_relays_on_slow_links`

## How it showed

A block of 20,000 payments did not cross a row of pruned relays in five minutes. That was so with one row on which each link took 40 s, and with three rows on which each took 15 s.

## Cause

A relay dropped what it had fetched for a [plea](two-pruned-relays-carry-no-branch.md) after 30 s without a whole block, or 30 s after the last plea. But a builder turns to its next peer after 20 s,
so each row gave up before it could deliver. Only empty blocks had been tested.

## Fix

A relay goes on for five minutes after the last plea, unless another builder is waiting. The traffic is [bounded in another way](pleas-have-the-chain-fetched-for-nothing.md).

## Cost

A relay holds up to 256 MiB for five minutes after the builder has caught up, and a second builder may wait 30 s for it to let go. Each row that the builder turns to fetches the same blocks.
Two builders that plead to one relay at once still take turns of 30 s, in which a block has to cross a link.

## Later

No relay fetches pruned blocks again any more, and pleas are gone. A relay hands over its [snapshot](../snapshots.md) and the blocks that follow it.
