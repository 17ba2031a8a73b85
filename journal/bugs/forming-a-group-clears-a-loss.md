# forming-a-group-clears-a-loss

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of armed records
- **Cases:** `forming_a_group_does_not_clear_a_loss`
- **Tests:** `a_loss_from_before_the_group_lasts_until_it_is_accepted`, `forming_a_group_does_not_clear_a_loss`

## How it showed

A lone tower lost `saved/`, and formed a group with two empty nodes. Within half a second it called itself complete. The lost justice was -5, `listspends` was empty after the cheat, and `/health` was 200.

## Cause

A member cleared its mark once it had caught up. The log makes good only what it once had.

## Fix

Catching up clears the mark only if the group knows that this member had handed in all its own records. Otherwise the member goes on counting as one that has records to hand in, so no member is sure of a read. `markcomplete` at that member ends this.

## Cost

Such a group answers reads with -28 until its operator has restored [a backup](restore-completes-no-group.md) or called `markcomplete`.
