# builders-turns-go-wrong

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `refused_call_stops_a_builders_turns`, `lost_headers_do_not_speed_up_the_chain`
- **Tests:** `a_call_that_is_refused_as_a_turn_comes_does_not_end_the_turns`, `lost_headers_do_not_speed_up_the_chain`

## How it showed

A call that was refused just as a turn came stopped a lone builder's blocks. After a builder had announced 40 blocks and died, the others made 25 in five intervals.

## Cause

The turn gave way to the call, and nothing came back to it. A round counted as filled only when the highest header rose, which lost headers prevented.

## Fix

The turn gets another look after each order. A round is filled when the best whole block rises, so a bare header neither fills one nor hides one.

## Cost

A block that arrives after its round has ended fills the next.
