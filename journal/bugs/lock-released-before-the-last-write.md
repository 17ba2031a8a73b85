# lock-released-before-the-last-write

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `lock_is_held_until_the_last_write_to_the_chain`, `stopping_node_writes_after_it_has_given_up_its_lock`
- **Tests:** none

## Known issue

A stopping node overwrites its successor's ledger.
