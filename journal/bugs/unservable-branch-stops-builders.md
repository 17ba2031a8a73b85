# unservable-branch-stops-builders

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `pruned_relay_cannot_carry_blocks_between_builders`
- **Tests:** `a_pruned_relay_carries_blocks_between_builders`, `headers_of_withheld_blocks_do_not_stop_a_builder`, `a_row_of_pruned_relays_brings_a_builder_to_the_tip_and_fetches_no_old_block`

## How it showed

Two builders met only at relays that keep two blocks. One missed five, could get them nowhere, and so refused what spent from them. It also made no block until 60 s after each new header, which a builder that withholds its blocks could renew for ever.

## Cause

A relay served only what it had kept. Any new header renewed a builder's wait.

## Fix

A pruning relay that sees a builder stuck below its pruned blocks fetches those again from a peer that has them, 64 at a time, and serves them from memory.
It checks them first. Merely passing requests on would have let one builder's junk get the relay banned by another.

At first a builder that only claimed to be stuck could keep that help to itself, have the same blocks fetched without end, and hold up the relay's new blocks with them.
Now stuck builders take turns of 30 s, one whose tip has gone down gets no help, and the relay's own blocks are asked for first.

A builder waits 6 s for a block that it has been shown, and headers earn that only once a minute unless a whole block comes.

## Cost

Up to 256 MiB at a pruning relay that is linked to a builder which is behind. One that lies can have them fetched again by linking again, or by signing forks. A builder may make a rival to a block that it cannot get within 6 s. A row of such relays [needed more](two-pruned-relays-carry-no-branch.md).

## Later

No relay fetches pruned blocks again any more, and pleas are gone. A relay hands over its [snapshot](../snapshots.md) and the blocks that follow it.
