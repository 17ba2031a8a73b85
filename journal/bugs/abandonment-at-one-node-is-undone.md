# abandonment-at-one-node-is-undone

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer, broken promise
- **Found by:** the independent promise check
- **Cases:** none
- **Tests:** `a_backup_restores_the_same_records_in_any_order_and_mixed_with_older_ones`, `a_wallet_that_calls_a_member_itself_gets_a_right_answer_or_a_clear_error`, `an_abandonment_and_a_larger_copies_name_the_member_that_is_behind`

## How it showed

A wallet gave a package directly to two nodes behind a gateway, and abandoned it at the second. The gateway's repair brought it back there, and it confirmed.
The [promise check](../runs/promises.md#an-abandonment-is-undone) found it. At 33d1d67 the later stamp won, so it came with the fix for clocks.

## Cause

A call [ends only what it has seen](clock-ends-an-acknowledged-package.md), and the abandonment had not seen the first node's submission. When the two copies were merged, that call was still in force.

## Fix

Gateways now [pass on every writer's last tick](bump-misses-a-package-in-doubt.md), and a node's own calls have seen what it has heard of. An unstamped abandonment
first waits 0.2 s, which is how long that takes. The calls of a batch share one wait.

Letting an abandonment win over any copy that it has not seen was rejected: the wallet may have submitted that copy afterwards, and had it acknowledged.

## Cost

That wait, only at a node that a gateway has spoken to since its start. Such an abandonment also ends a repeat that is acknowledged elsewhere before it is itself answered, which can be long if its node is paused. It is dropped if its client hangs up first. Between nodes that no gateway reaches, [no word passes](unseen-package-stays-open.md).
