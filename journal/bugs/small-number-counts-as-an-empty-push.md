# small-number-counts-as-an-empty-push

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of validity and policy
- **Cases:** `a_small_number_is_not_an_empty_push`
- **Tests:** `a_small_number_is_not_an_empty_push`

## How it showed

- **Steps:** Spend P2SH of the empty script with `OP_1`.
- **Expected:** A refusal, since `OP_1` pushes the byte 1.
- **Got:** It is accepted. P2SH of the byte 1 can be spent neither by `OP_1` nor by a plain push.

## Cause

`crates/chain/src/spend/shape.rs:51`. Lines are those of 5c6418f6.

## Fix

Pools refuse a signature script that ends in a small number. It is policy, so nobody is blamed for relaying one.

The rule for blocks stays, and the specification states it. Refusing such a spend could make a stored chain invalid. Letting `OP_1` spend P2SH of the byte 1 would let anybody split old nodes from new ones, and in Bitcoin that script fails when it is run.

## Cost

One pass over each signature script, which is empty in nearly every transaction; not measured.
