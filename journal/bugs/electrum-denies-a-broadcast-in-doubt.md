# electrum-denies-a-broadcast-in-doubt

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the connectors
- **Cases:** none
- **Tests:** `a_broadcast_that_the_node_may_have_saved_is_said_to_be_in_doubt`

## How it showed

The node read a broadcast and died. The client got a plain error -28, which says that nothing was saved.

## Cause

The server gave that error for every failure to get an answer, and reported only its last try.

## Fix

Once any try may have reached the node, every error for that broadcast has `data.in_doubt`. The server and the gateway share the rule for which failures those are.

## Cost

None.
