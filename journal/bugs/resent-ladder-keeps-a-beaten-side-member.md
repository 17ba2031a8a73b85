# resent-ladder-keeps-a-beaten-side-member

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of the fixes for repeats
- **Cases:** `a_ladder_that_is_sent_again_drops_the_side_member_that_it_bumps`, `a_ladder_that_is_sent_again_revives_no_beaten_side_member`
- **Tests:** `a_ladder_that_is_sent_again_with_its_side_member_bumped_keeps_only_the_bump`, `a_ladder_that_is_sent_again_revives_no_beaten_side_member`

## How it showed

A ladder has a commitment and a sweep as parents, and its rungs spend the anchor. The same rungs are sent with the commitment and a dearer sweep. That succeeds, and the one record has both sweeps. The node and the builder refuse it as `conflict-in-package`, and `listatrisk` lists it. The rungs and the bump still reach the builder, and it still climbs.
When all of the second call has confirmed, the commitment and the bump are `conflicted`. To abandon the beaten sweep ends the whole ladder. It breaks "a beaten transaction is never offered again", and a status must be true of the chain.

In another form the ladder is superseded, its side member is bumped, and both bumps are abandoned. The first rungs are then sent again without the side member, and the builder gets that beaten payment. While its bump is still open, the same call is refused for its fee. All of this is new since d8508d99.

## Cause

`with_all_members` in `saved/src/repeats.rs` adds every member of the wish's earlier record, since [a txid fixes all its ancestors](../wishes.md). A side member is no ancestor of a rung, and the pool has judged only the call's own members. To add only the rungs' ancestors was not tried.

## Fix

A call takes over an earlier record's members only if its rungs descend from all those that it lacks. One that leaves out a side member gets a record of its own, as in d8508d99.

## Cost

Such a call is no repeat, so it can end what was saved since the first.
