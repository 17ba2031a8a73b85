# electrum-cannot-use-the-cookie

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a check against other programs' public reports
- **Cases:** `electrum_follows_a_node_that_has_only_a_cookie`
- **Tests:** `electrum_follows_a_node_that_has_only_a_cookie`

## How it showed

A node has only a cookie by default. Given the cookie's text as its password, the server answered -28 to everything once the node had restarted.

## Cause

It took only a fixed password.

## Fix

`--cookie` names the file. The client reads it for each request, so it keeps no state and never waits for a 401. A missing file counts as a node that is down.

## Cost

One small read for each request to the node.
