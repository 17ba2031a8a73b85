# outpoint-search-deafens-its-wallet

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `old_anchors_do_not_hold_back_the_news_of_a_cheat`
- **Tests:** none

## Known issue

While the Electrum server searches for an old anchor's spender, that connection hears nothing, for ten seconds or more.

## How it showed

A wallet returns, and follows its funding output and four anchors that were swept meanwhile. 100,000 other transactions had an anchor in that time, which is half a full block. A cheat then enters the pool, and the wallet hears of it after 11 to 14 s. A ping waits too. One anchor took up to 7 s, and each new connection pays again. The work grows with outputs times transactions, so by arithmetic a million make it two minutes. A spend that is mined unseen does it to a wallet that stays connected. It breaks the limit of 5 s for a subscriber, who takes silence to mean no change, and `/health` is 200.

## Cause

For a confirmed spender, every later transaction of the script is fetched, 16 at a time and again for each output (electrum/src/spends.rs). All anchors share one script. That runs in the connection's only loop for replies and notifications (connection/mod.rs). Take the search out of that loop, share it among a script's outputs, and for a notification search only the new blocks. A row for each anchor's spend would end it. That is by reading, and shown by the control without anchors. f7429a71 has no 1.7.

## Left to try

No cure has been built. The idea under Cause is untried.
