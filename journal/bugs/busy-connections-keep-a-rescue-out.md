# busy-connections-keep-a-rescue-out

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_newcomer_is_served_while_every_connection_waits_for_an_answer`, `a_request_that_makes_way_is_answered_and_work_is_never_broken_off`, `a_loop_of_calls_is_told_with_an_answer_to_make_way`

## How it showed

A client with the password kept every connection of a node or a gateway busy, with long polls, event streams, slow uploads or loops of calls. A wallet that then connected with a rescue got no answer in 25 s.

## Cause

Only [idle connections](idle-connections-keep-a-rescue-out.md) made way. No place can be kept for a rescue, since a connection is taken before its request is known.

## Fix

Connections and the memory for large requests now have [one rule](../../crates/rpc/src/limit.rs). While a newcomer waits, the client that has kept the server waiting longest makes way, once it has had five seconds.
The older half never does. An idle connection or an upload gets status 408, and a long poll gets its answer early. A client that keeps calling is told with an answer that the connection ends.
A call that is being worked on is never broken off. If only such clients are left, the rest of a batch is not run.

A real node and a real gateway each faced 6,000 clients that came back whenever they were closed, in six runs: idle ones, long polls, batches of those, streams, uploads and loops.
Every rescue on a new connection was answered, the slowest in 4.1 s. Before, one timed out in eight of the twelve runs.

## Cost

While all connections are taken, a newcomer waits about five seconds for each 2,500 that are ahead of it. Event streams and untaken replies in the newer half can be closed then, and a gateway whose stream is closed takes that node to have been down.
Strangers cannot bring that about, unless clients hold nearly all of their 4,096 places. A flood of 200,000 closed none of 3,500 idle connections, and 10 of 4,090.
If every connection has a single call that is being worked on, the newcomer waits for the first of those to end.
