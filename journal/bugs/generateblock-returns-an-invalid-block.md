# generateblock-returns-an-invalid-block

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `generateblock_refuses_an_invalid_block_that_it_does_not_submit`
- **Tests:** none

## Known issue

When it is not to submit it.
