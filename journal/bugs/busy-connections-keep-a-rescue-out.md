# busy-connections-keep-a-rescue-out

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_newcomer_is_served_while_every_connection_waits_for_an_answer`

## Known issue

**A client with the password can keep a rescue out of a node or a gateway, by keeping all of its connections busy.** That takes over 4,096 long polls, event streams, slow uploads or loops of calls, and a new connection then waits until one ends. Give the password only to clients that you trust, and have the wallet keep a connection open and call on it every second.

## Cause

The limit protects the files that the disk and the peers need. Only [idle connections](idle-connections-keep-a-rescue-out.md) make way, and no place is kept for a rescue, since a connection is taken before its request is known.

No cure has been built. It would give long polls, streams and uploads a lower limit of their own, or break one off for the newcomer.
