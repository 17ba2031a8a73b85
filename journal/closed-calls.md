# Calls that were closed before their answer

**The problem.** In one run (`070efa2:results/closing/406b07f/calm-48-on-8-cores.txt`) of 48 nodes on 8 cores, 13 calls failed with "connection closed before
message completed". e160449 had none. Since then, a new connection gets 2 s to send a request's head.

We suspected the accept queue, which closes connections unread. It does so only while 1,024 strangers are connected, and that run had no attacker.
There were two other causes. We reproduced each with a real node, and each has a test in `crates/ferro/tests/it/http.rs` that failed before the cure.

| Cause | How to see it | Cure |
|---|---|---|
| The client was slow. In that run the generator lagged by up to 3 s. Its pool also keeps spare connections that it has never used. | Stall a client for 3 s between connecting and writing. That gives the very same message. | The node says 408 before it closes, which means that nothing was run. Our client then sends the call again, as it does if the connection was closed before the call was written. |
| The node was slow. It can wake from a stall to its timers before it hears of its sockets, and so closed a connection whose request was waiting to be read. | Pause a node for 3 s, and send a request meanwhile on a connection that it had accepted. | The last 100 ms of the 2 s are a wait of their own, which starts only when the node runs again. |

The message of the 13 calls fits the first cause, since a socket that is closed with unread bytes is reset.

| Other ways | Why not |
|---|---|
| No deadline, since the room for strangers is bounded anyway | It removes the most code. But one slow attacker could then keep the room full, and a full room is what lets the accept queue close connections unread. |
| A longer deadline | Common pools keep a spare connection for 90 s. Any deadline that is worth having races with those. |
| Let the client send again after any broken connection | A call that may have been run must not be repeated unasked. `generatetoaddress` would make two blocks. |

**What is left.** A connection that a flood displaces is closed without a word, because a word costs more than the flood's connection did.
