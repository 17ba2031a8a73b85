# ready-without-evidence

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `ready_when_two_emptied_nodes_meet`, `emptied_builder_signs_on_an_empty_chain`, `ready_after_three_seconds_among_starting_peers`, `ready_at_once_as_the_only_published_builder`, `ready_when_its_source_stalls_for_six_seconds`, `ready_after_a_minute_without_a_source`, `pruned_relay_starts_over_and_answers_from_genesis`, `emptied_nodes_do_not_answer_from_an_empty_chain`, `emptied_nodes_do_not_answer_or_build_from_nothing`, `emptied_builders_do_not_answer_before_they_hear_their_healthy_peers`
- **Tests:** none

## Known issue

So do another emptied node and three timers. A builder then makes block 1.
