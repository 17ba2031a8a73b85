# electrum-estimate-is-an-error

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `electrum_estimate_is_minus_one_while_the_node_has_none`
- **Tests:** none

## Known issue

While a restarted builder refills its pool, Electrum's `estimatefee` gives an error where it should give -1.

## How it showed

While a restarted builder reads its pool back, `blockchain.estimatefee` waits 10 s, holds up a ping behind it, and is then error -28, with `/health` at 200. The protocol says that the answer is -1 when the node has too little to go by. By its source, Electrum 4.9 takes -1 and raises on this error. It breaks the promise on the Electrum protocol.

## Cause

electrum/src/methods/fees.rs passes on the node's error. That is only by reading. Answer -1 to that error, and wait at most 3 s, as other reads do.

## Left to try

No cure has been built. The idea under Cause is untried.
