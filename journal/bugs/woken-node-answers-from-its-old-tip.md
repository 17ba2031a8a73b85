# woken-node-answers-from-its-old-tip

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `woken_builder_answers_and_builds_from_its_old_tip`, `healthy_while_it_knows_that_it_is_behind`, `suspended_builder_asks_its_peers_before_its_next_block`
- **Tests:** none

## Known issue

It accepts a spent coin and builds there. It is healthy while 500 blocks behind.
