# idle-node-shows-a-payments-source

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** `payment_after_an_idle_day_does_not_show_its_source`
- **Tests:** none

## Known issue

It dials the builders right after the call.
