# idle-connections-keep-a-rescue-out

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `an_idle_connection_makes_way_and_no_reply_is_cut_short`

## How it showed

A reviewer saw that a client with the password can take every connection of a node or a gateway, as a pool that leaks them would. A wallet that then connected with a rescue was not heard.

## Cause

An idle connection kept its place for five minutes, whoever was waiting.

## Fix

While no place is free, each connection that has had no answer for five seconds is closed: at once if it is idle, and otherwise after its answer. [Those that stay busy](busy-connections-keep-a-rescue-out.md) keep their places.

## Cost

The newcomer waits up to six seconds. A request that is sent just as its idle connection is closed fails without having run, as it could after five minutes before.
