# ladder-is-called-unconnected

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `a_remembered_parent_of_a_higher_rung_spoils_a_ladder`
- **Tests:** none

## Known issue

A remembered parent of one rung is added to all.
