# returning-rival-of-a-side-member-tops-a-ladder

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the [directed test of the ladders' new rules](../runs/ladder-rules.md)
- **Cases:** `a_saved_rival_of_a_side_member_does_not_take_a_ladder_to_its_top`
- **Tests:** none

## Known issue

If a ladder's `parents` include a transaction that no rung descends from, a rival of that which keeps coming back raises the ladder until its rung pays as much as that rival, which can be a climb too many. Submit such a transaction in a call of its own.

## How it showed

A ladder's call has a commitment and a claim of 9,000 sat on one of its outputs. The partner saves a claim of 12,000 on the same output at another node. In 0.7 s the ladder goes through every rung from 10,000 to 160,000 sat, and the partner's claim is still pooled. A full relay takes 1.7 s and a group 1.1 s. If nobody has saved the rival, the ladder stops at 10,000. f7429a71 does the same.

[The ladder now stops](cheap-rival-of-a-side-member-tops-a-ladder.md) once its rung pays as much as the rival. So this case ends at 20,000 sat, where it asks for 10,000.

## Cause

[A rung outbids a side member's rival if it can](rival-of-a-side-member-stops-a-ladder.md). But the rung is no descendant of the side member, so its fee does not defend it. The rival returns at its old fee and replaces the side member alone. The next rung must then replace the last one too, and so on.

## Options

| Option | Why it is not done yet |
|---|---|
| Never climb for a side member | It is the plain rule, and deletes `leaves_rival` and the builders' advice on the whole package. But it takes back the promise of that earlier bug, whose case would have to be replaced. |
| Outbid each rival only once | A partner changes the txid for nothing. |
| Climb once in a block for side members | A refusal does not say whether its rival is the side member's or the rung's, and the rung's must be outbid at once. It needs a new field in the advice. |
