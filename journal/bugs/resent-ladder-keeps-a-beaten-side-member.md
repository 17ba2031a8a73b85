# resent-ladder-keeps-a-beaten-side-member

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of the fixes for repeats
- **Cases:** `a_ladder_that_is_sent_again_drops_the_side_member_that_it_bumps`
- **Tests:** none

## Known issue

A ladder that is sent again with a bump of one of its side members keeps both, and so is `waiting` for good, and `conflicted` once the bump confirms. Send the bump by itself first.

## How it showed

A ladder has a commitment and a sweep as parents, and its rungs spend the anchor. The same rungs are sent with the commitment and a dearer sweep. That succeeds, and the one record has both sweeps. The node and the builder refuse it as `conflict-in-package`, and `listatrisk` lists it. The rungs and the bump still reach the builder, and it still climbs.
When all of the second call has confirmed, the commitment and the bump are `conflicted`. To abandon the beaten sweep ends the whole ladder. It breaks "a beaten transaction is never offered again", and a status must be true of the chain. It is new since d8508d99.

## Cause

`with_all_members` in `saved/src/repeats.rs` adds every member of the wish's earlier record, since [a txid fixes all its ancestors](../wishes.md). A side member is no ancestor of a rung, and the pool has judged only the call's own members. To add no member that the call double-spends, or that descends from one, was not tried.
