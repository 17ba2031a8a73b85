# strangers-shut-out-an-electrum-broadcast

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent review of what the documents admit
- **Cases:** `strangers_shut_out_an_electrum_broadcast`
- **Tests:** none

## Known issue

The same, by records that have long confirmed.
