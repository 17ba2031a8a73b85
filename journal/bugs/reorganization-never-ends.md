# reorganization-never-ends

- **State:** open
- **Rank:** 1
- **Kind:** crash or hang, broken promise
- **Cases:** `a_reorganization_ends_while_replacements_arrive`, `reorganization_of_ordinary_payments_ends_while_others_arrive`, `replacements_do_not_hold_back_the_block_after_a_reorganization`
- **Tests:** none

## Known issue

The brief's own six blocks: ordinary bumps kept the old tip for over 100 s.
