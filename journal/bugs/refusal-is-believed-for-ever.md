# refusal-is-believed-for-ever

- **State:** open
- **Rank:** 1
- **Kind:** broken promise, wrong answer
- **Cases:** `refusal_by_a_builder_that_was_behind_is_never_withdrawn`, `package_refused_as_non_final_is_not_offered_again`, `package_whose_parent_comes_in_a_block_is_not_offered_again`, `package_is_not_offered_again_when_its_cluster_has_room`, `a_builder_that_was_a_block_behind_is_shown_as_refusing_what_it_holds`, `refusal_is_withdrawn_when_a_reorganization_undoes_its_cause`, `refusal_is_withdrawn_when_a_child_pays_for_the_package`
- **Tests:** none

## Known issue

The package is not offered again, the status says `refusing`, and ladders stall.
