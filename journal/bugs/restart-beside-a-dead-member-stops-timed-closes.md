# restart-beside-a-dead-member-stops-timed-closes

- **State:** limit
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `restart_with_one_member_down_stops_no_group`, `a_timed_close_fires_after_a_restart_while_one_member_is_down`
- **Tests:** none

## Conditions

Of three members, one is dead and another restarts cleanly. Two sound disks are up, and nothing is committed, so no slot's timed close fires. That lasts until the dead member returns, or the operator calls `resumegroup`.

## Why no fix is possible

Call the members A, B and C. In one history C dies, and B restarts. In the other, B and C acknowledge state 42 of a slot while A is cut off. C then dies, and B's machine is put back to a snapshot from before that call.

A and B have the same bytes in both, and see the same network. A file beside B's key does not help, since by default it is on the same disk, and the snapshot takes it back too.
Whatever they do in the first history they do in the second, where firing state 41 forfeits the channel. So they must wait.
