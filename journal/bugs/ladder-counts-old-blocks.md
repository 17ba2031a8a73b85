# ladder-counts-old-blocks

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `blocks_from_before_a_ladder_existed_count_against_it`, `block_on_its_way_costs_a_new_ladder_nothing`, `ladder_pays_its_top_rung_after_a_false_start`
- **Tests:** none

## Known issue

It pays a rung for each block from before it existed, or that is fetched again.
