# gateway-drops-and-repeats-events

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `the_last_event_is_not_taken_for_an_echo`, `copying_stops_while_a_node_is_on_an_old_tip`
- **Tests:** none

## Known issue

The last is taken for an echo, and ended records are told again without end.
