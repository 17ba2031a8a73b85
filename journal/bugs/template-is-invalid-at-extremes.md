# template-is-invalid-at-extremes

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** `a_template_is_valid_whatever_its_fees_add_up_to`
- **Tests:** none

## Known issue

Too much in fees stops the chain. Too many transactions do too.
