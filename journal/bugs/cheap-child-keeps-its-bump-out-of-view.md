# cheap-child-keeps-its-bump-out-of-view

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of full relays
- **Cases:** `a_waiting_bump_with_a_cheap_child_is_in_its_senders_history`
- **Tests:** `a_full_relay_answers_as_a_pool_with_room`

## How it showed

At a full relay, a bump came with a cheap child. The builder took both, but the sender's history kept the old payment.

## Cause

Waiting rivals were ranked by the worst chunk of their records, which is not how a pool decides.

## Fix

By [the rule for full relays](../full-relays.md), the latest one that the builders do not refuse is shown.

## Cost

A record that never had to pay for its rival, such as an import, can be shown in error until the builders answer.
