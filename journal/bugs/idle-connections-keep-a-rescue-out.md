# idle-connections-keep-a-rescue-out

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `an_idle_connection_makes_way_and_no_reply_is_cut_short`

## How it showed

A model review saw that a client with the password can take every connection of a node or a gateway, as a pool that leaks them would. A wallet that then connected with a rescue was not heard.

## Cause

An idle connection kept its place for five minutes, whoever was waiting.

## Fix

An idle connection makes way by [the rule for all clients](busy-connections-keep-a-rescue-out.md).

The first fix closed every connection that had had no answer for five seconds, and [that cut off wallets](a-crowd-closes-a-wallets-connection.md).

## Cost

The newcomer waits up to six seconds. A request that is sent just as its idle connection is closed fails without having run, as it could after five minutes before.
