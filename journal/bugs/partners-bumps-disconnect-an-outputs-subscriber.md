# partners-bumps-disconnect-an-outputs-subscriber

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `partners_bumps_do_not_disconnect_an_outputs_subscriber`
- **Tests:** none

## Known issue

A partner's quick bumps can make the Electrum server disconnect a wallet that follows that output.

## How it showed

A wallet on the private listener follows an output by version 1.7. Its partner, at the public port, has paid that script 2,000 times, and replaces its own spend 250 times a second. The server closes the wallet's connection, with all its other subscriptions, 3 to 25 times in 3,000 bumps, and subscribing again can get -28. At 500 bumps a second sent to the node, it needs no earlier payments. The index is current all the while, and a subscriber of the script is left alone. A node that was killed for under a second also closed such connections, in 3 of 22 kills. It breaks the promise on the private listener, and the guide's list of reasons for a close.

## Cause

electrum/src/spends.rs compares the index's view with the node's later word, and gives up after five tries. electrum/src/connection/mod.rs ends the connection on any error in a notification. Proven by the control and the error's text. Put the script back in the inbox and try later, and close only after 20 s. Better, have `getpoolchanges` give the coins that a pooled transaction spends, so that the view names the spender itself.

## Left to try

No cure has been built. The idea under Cause is untried.
