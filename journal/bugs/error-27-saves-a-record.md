# error-27-saves-a-record

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `error_27_saves_a_record_that_hides_the_package`, `a_refusal_as_already_confirmed_saves_nothing`
- **Tests:** none

## Known issue

The commitment's status then says `confirmed` while its child is not.
