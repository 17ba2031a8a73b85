# returning-rival-of-a-side-member-tops-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the [directed test of the ladders' new rules](../runs/ladder-rules.md)
- **Cases:** `a_saved_rival_of_a_side_member_does_not_take_a_ladder_to_its_top`
- **Tests:** `only_the_first_rung_is_left_for_a_side_members_rival`, `a_side_members_rival_that_only_builders_have_raises_only_the_first_rung`

## How it showed

A ladder's call has a commitment and a claim of 9,000 sat on one of its outputs. The partner saves a claim of 12,000 on the same output at another node. In 0.7 s the ladder goes through every rung from 10,000 to 160,000 sat, and the partner's claim is still pooled. A full relay takes 1.7 s and a group 1.1 s. If nobody has saved the rival, the ladder stops at 10,000. f7429a71 does the same.

[A first fix](cheap-rival-of-a-side-member-tops-a-ladder.md) stopped the ladder once its rung paid as much as the rival. The case then ended at 20,000 sat, where it asks for 10,000.

## Cause

[A rung outbids a side member's rival if it can](rival-of-a-side-member-stops-a-ladder.md). But the rung is no descendant of the side member, so its fee does not defend it. The rival returns at its old fee and replaces the side member alone. The next rung must then replace the last one too, and so on.

## Fix

A ladder pays for a side member only from its first rung (`pays_for_side_members` in [the rule](../../crates/saved/src/ladder/rule.rs)). So side members cost it one climb at most, for all its life. That needs no state, and so holds across restarts, members and copies.

A builder's [advice](../advice.md) now says whether it holds the rung. If it does, its price is only for a side member. A rival of the rung is still outbid at once.

| Option | Against |
|---|---|
| Never climb for a side member | It takes back the promise of that earlier bug, and its case. |
| Outbid each rival only once | A partner changes the txid for nothing. |
| Climb once in a block for side members | A follower or a copy does not know why the ladder climbed, so each would pay once more. A restart would forget it. |
| **Climb only from the first rung** | Chosen. |

## Cost

A ladder that the price, a block or a rival has raised leaves its side member behind a rival. A wallet that needs that member confirmed gives it a ladder of its own.
