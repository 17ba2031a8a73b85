# health-is-ok-while-payments-are-refused

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `health_is_ok_while_payments_are_refused`
- **Tests:** none

## Known issue

`/health` is `ok` while payments are refused because their share of the quota is full.
