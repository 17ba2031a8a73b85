# wrong-status-says-it-is-sure

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `a_status_is_not_that_of_a_replaced_package`, `two_emptied_nodes_do_not_vouch_for_each_other`
- **Tests:** none

## Known issue

With one full disk, or two emptied nodes.
