# half-closed-call-gets-no-reply

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a check of situations from other programs' public reports
- **Cases:** `call_is_answered_after_its_client_has_stopped_sending`
- **Tests:** `call_is_answered_after_its_client_has_stopped_sending`, `a_client_that_stops_sending_gets_its_answer_and_keeps_no_poll_or_upload`

## How it showed

A client sent a whole request and shut its sending side, as `nc -N` does. Five of five payments were saved and sent, and none got a reply, at a node or a gateway.

## Cause

hyper takes the end of the stream for a client that has gone, and drops its request.

## Fix

The end of the stream is kept from hyper while a call is being worked on (`crates/rpc/src/half_close.rs`). That lasts at most a minute, or until a newcomer needs the connection's place. Long polls, event streams and unfinished uploads still end with their client.

hyper's own `half_close` was not taken. With it the server notices no departure at all, so long polls and streams would stay, and clients that give up on a hung disk would use up the connections.

## Cost

A client that closes its socket looks the same until it is written to. So its calls now run to their end, and a long poll outlasts it by up to 0.1 s.
