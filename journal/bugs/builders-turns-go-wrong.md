# builders-turns-go-wrong

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** `refused_call_stops_a_builders_turns`, `lost_headers_do_not_speed_up_the_chain`
- **Tests:** none

## Known issue

A refused call stops them, and lost headers make them five times too quick.
