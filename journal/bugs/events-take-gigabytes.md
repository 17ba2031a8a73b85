# events-take-gigabytes

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang, security
- **Found by:** the model review of 33d1d67
- **Cases:** `listeners_do_not_multiply_a_strangers_transaction`, `a_strangers_transactions_do_not_fill_a_gateways_memory`
- **Tests:** `the_log_is_bounded_in_bytes_and_a_listener_holds_one_piece`

## How it showed

One transaction of 390 KB that displaced 100 saved payments took 3.8 GiB of a node with 25 listeners, and held up a call for ten seconds.
Sixteen of them left a gateway 1,330 MiB larger.

## Cause

Each stream wrote out 256 events at once, each with the rival in hex, on the one RPC thread. The log counted only the bytes that its caller
told it of, and the gateway told it of none.

## Fix

The log asks every event for its size. A stream writes at most about 256 KiB at a time, as its socket takes it, even within one event, and lets
other connections run in between. Sharing each event's text among listeners was the other way, but stalled listeners would each keep a
different one alive.

## Cost

A gateway's log now holds 64 MiB, so a listener that is slower than such a burst is told `missed`, as at a node.
