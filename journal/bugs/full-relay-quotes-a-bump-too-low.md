# full-relay-quotes-a-bump-too-low

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of full relays
- **Cases:** `a_full_relays_quote_counts_a_waiting_sibling`, `a_waiting_parents_fee_does_not_pay_for_a_replacement`
- **Tests:** `a_full_relay_answers_as_a_pool_with_room`

## How it showed

A bump that paid a full relay's exact quote was acknowledged and ended the old record, but the builder refused it. 9 quotes of 2,091 were too low in random calls.

## Cause

The second pool had only the waiting conflicts, without the rest of their clusters. It was not asked at all if the conflict was pooled and only a parent was waiting.

## Fix

By [the rule for full relays](../full-relays.md), that pool has every waiting record that spends and conflicts connect to the package.

## Cost

More replacements are judged twice, within the same bound of 256 records or 4 MiB. It was not measured.
