# one-rival-overflows-the-events

- **State:** fixed
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** the independent attempt to break the fixes of events
- **Cases:** `bumps_of_one_rival_push_no_event_out_of_the_log`
- **Tests:** `bumps_of_one_rival_push_no_event_out_of_the_log`

## How it showed

Twelve bumps of one rival of 90 kB, against 90 waiting records, pushed all earlier events out of the log. A wallet that reconnected got `missed`, and nothing else can give it a rival's witness.

## Cause

The log counted a rival's bytes once for each record that was told of it.

## Fix

A node's log and a gateway's each keep and count one copy.

Event ids now also start 1,024 apart for each microsecond. Two gateways that started within 131 ms could take each other's ids for their own, which now needs 128 µs. That was only read, and has no test.

## Cost

Each event still has its rival on the wire, because a client may follow only one package.
