# unborn-anchor-cuts-off-its-wallet

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `wallet_can_follow_an_anchor_before_it_exists`
- **Tests:** none

## Known issue

Among tens of thousands of pooled anchors, the Electrum server disconnects a wallet that follows an anchor which does not exist yet.

## How it showed

A wallet follows its funding output and its commitment's anchor, which does not exist yet. The pool has 40,000 transactions with an anchor, and others bump 20 a second. The server closes the wallet's connection within 3 s. Each new subscription gets -28, "The script's history keeps changing", and `/health` is 200. Anyone can do the same to an output of another script, by paying that. Version 1.7 requires a server to keep such a subscription, and lightning.md lists no such cause of a closing.

## Cause

A history of more than one page of 32,768 counts as "may be funded" (electrum/src/spends.rs). The node knows neither the coin nor a spender, which is taken for a confirmed spend. So every pooled transaction of the page is fetched, and a replaced one restarts that, five times. The error closes the connection (connection/mod.rs). Find the funder first, and search only confirmed transactions. Proven by the threshold: 20,000 pass. f7429a71 has no 1.7.

## Left to try

No cure has been built. The idea under Cause is untried.
