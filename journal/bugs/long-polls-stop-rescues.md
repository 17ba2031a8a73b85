# long-polls-stop-rescues

- **State:** open
- **Rank:** 1
- **Kind:** crash or hang, broken promise
- **Cases:** `long_polls_do_not_stop_a_rescue`
- **Tests:** none

## Known issue

They share a lane with submissions.
