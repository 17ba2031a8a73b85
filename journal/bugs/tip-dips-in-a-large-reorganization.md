# tip-dips-in-a-large-reorganization

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `tip_goes_down_in_a_deep_reorganization`, `a_long_reorganization_shows_no_tip_with_less_work`, `a_long_reorganization_returns_what_is_final_on_the_new_chain`, `six_block_reorganization_of_heavy_blocks_is_one_move`
- **Tests:** none

## Known issue

It answers from the stages, drops payments with lock times, and raises ladders.
