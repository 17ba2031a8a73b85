# port-probe-takes-a-first-connection

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a run of CI at 386576b8
- **Cases:** none
- **Tests:** `a_probe_that_lingers_takes_no_connection_and_leaves_the_port_free`

## How it showed

`subscribers_hear_of_a_reorganization_that_changes_no_status` connected to a new Electrum server, and the connection ended before the first reply. That was in the first 2 s of the run, when all its threads were starting programs.

## Cause

The launcher tried a port by listening on it for a moment. A program that another thread is starting holds a copy of that socket until it has loaded. So a client could connect to the copy, and was cut off when it closed.

A program that took the same steps beside four threads that started programs got such a connection in 8 of 954 tries, and each was cut off. The failed test kept no log of its server, so that this was its cause is an inference.

## Fix

The probe binds the port, and does not listen.

## Cost

None.
