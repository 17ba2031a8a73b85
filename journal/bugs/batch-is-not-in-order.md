# batch-is-not-in-order

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `a_batch_does_not_pair_a_parent_that_waits_for_its_own_parent`, `a_batch_refuses_a_coin_that_its_earlier_call_has_freed`
- **Tests:** none

## Known issue

A call is refused for what the one before it has settled.
