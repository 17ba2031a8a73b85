# blocks-outrun-a-rescue

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_rescue_is_in_one_of_three_blocks_that_follow_a_heal_at_once`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

If three blocks are made before a rescue has had the time to cross the network to their builder, they use up a deadline of three blocks, and it confirms in the next. That is a second or two after it is sent, or after its node's links come back. It takes blocks that are ordered by hand, so leave more than three blocks before a timelock ends.

## Cause

A deadline counts blocks, and blocks that are ordered can follow each other within milliseconds. A delivery takes the link's delay. After a cut it also takes a dial, which is tried every 0.4 s, and a handshake.

## Why no fix is possible

Take two histories. In both, a builder is told to make three blocks at once. In one, a wallet has handed a rescue to a distant node less than the link's delay before, or to a node that was cut off until then. In the other there is no rescue.
The builder has received the same bytes in both, so it makes the same blocks, and they cannot hold a transaction that it has never seen.

It could only put the blocks off until every node had been heard. But a node that is cut off cannot be told from one that has gone, or that it never knew of, so it would never make a block. Any shorter wait is beaten by a longer cut.
Quicker dials would shorten the race, and cannot end it. The specification bounds it by promise 3, which is judged apart and is kept.

## Tried

`ferro faults` names such a miss `rescues/outrun`, which is expected to fail, so that name must hide nothing else. A block counts toward it only if it was ordered, the package had not yet reached the builders, and its way had been clear for 2 s at most.
That last went by the way to 95% of the builders. So while one was cut off, another that had been in reach all along could pass a package over under this name. The way to the block's own builder now counts too, which `a_builder_that_was_in_reach_all_along_outruns_nothing` shows.

The same race can fail a run as `rescues/restarted-builder`, if the builder was down when the package reached the others. In seed 7137, nine such rescues were at a node that could reach that builder for 0.3 s, between a heal and its own restart. One got through, and three blocks were ordered within 0.9 s of the heal.
That name is not expected to fail, since it would then hide a builder that makes a block before it has caught up. The fault runs among the tests judge no deadline, so it cannot fail them.
