# blocked-log-hangs-the-node

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `log_that_nobody_reads_does_not_stop_the_node`, `sighup_does_not_leave_a_node_down`
- **Tests:** `a_node_whose_log_is_not_read_answers_and_stops`, `a_hangup_does_not_end_a_node`

## How it showed

With standard error on a pipe that nobody read, one line of log stopped the node, and SIGTERM did not end it. SIGHUP did, without a word,
and systemd takes that for a clean exit.

## Cause

Lines were written on the thread that logged them, which is the main loop. Nothing handled SIGHUP.

## Fix

A thread of its own writes the log, from a queue of one megabyte. Further lines are dropped, and a later line counts them. An exit waits up to
two seconds for the queue. The node and the gateway ignore SIGHUP.

## Cost

A line that is logged in the instant before a kill or a panic can be lost. The panic's own message is not. A node that was started by hand
now outlives its terminal.
