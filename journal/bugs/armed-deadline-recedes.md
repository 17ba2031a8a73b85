# armed-deadline-recedes

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent review of the design
- **Cases:** `unconfirmed_fee_coin_does_not_put_off_an_armed_deadline`
- **Tests:** none

## Known issue

With an unconfirmed fee coin, the deadline never comes.
