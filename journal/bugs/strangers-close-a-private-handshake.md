# strangers-close-a-private-handshake

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `strangers_do_not_push_out_a_private_handshake`
- **Tests:** none

## Known issue

Strangers who fill the Electrum server's public port can keep wallets out of its private TLS port.

## How it showed

While strangers keep the public listener full and make 50 connections a second, a wallet with a good certificate, 0.1 s away, gets into the private TLS listener 0 times of 30. It takes as many addresses as `limits.connections` (200 in the case), all lower than the wallet's. Fewer do if the wallets' host opens several connections at once, as after a restart. It breaks the promise on the private listener: strangers cannot crowd them out.

## Cause

electrum/src/listener.rs counts a private connection among the public ones until its handshake ends. electrum/src/clients.rs then closes the most crowded address's, and on a tie always the highest address's, however new. The first is proven, the tie only read. Give the private port's handshakes a table of their own, and break ties by the longest silence.

## Left to try

No cure has been built. The idea under Cause is untried.
