# settings-break-the-ten-seconds

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** `slowest_gossip_tick_keeps_the_ten_seconds`
- **Tests:** none

## Known issue

A gossip tick of 5 s is accepted.
