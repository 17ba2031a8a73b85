# small-number-counts-as-an-empty-push

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of validity and policy
- **Cases:** `a_small_number_is_not_an_empty_push`
- **Tests:** none

## Known issue

`OP_1` to `OP_16` count as an empty push, so they spend P2SH of the empty script.

## How it showed

- **Steps:** Spend P2SH of the empty script with `OP_1`.
- **Expected:** A refusal, since `OP_1` pushes the byte 1.
- **Got:** It is accepted. P2SH of the byte 1 can be spent neither by `OP_1` nor by a plain push.

## Cause

`crates/chain/src/spend/shape.rs:51`. Lines are those of 5c6418f6.
