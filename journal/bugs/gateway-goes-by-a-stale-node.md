# gateway-goes-by-a-stale-node

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `reads_come_from_the_best_tip_when_the_nearest_node_is_cut_off`, `not_found_on_the_best_tip_is_not_overruled_by_a_node_on_a_lost_branch`, `a_tie_does_not_make_the_tip_go_back_and_forth`, `a_stale_node_does_not_get_a_double_spend_acknowledged`
- **Tests:** none

## Known issue

Height 5 of 25, a conflicted payment with confirmations, and an acknowledged double spend.
