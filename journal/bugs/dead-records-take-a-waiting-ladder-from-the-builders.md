# dead-records-take-a-waiting-ladder-from-the-builders

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_strangers_doomed_pins_keep_no_wallets_ladder_from_climbing`, `an_accounts_forgeries_keep_no_other_accounts_ladder_from_climbing`
- **Tests:** none

## Known issue

At a full relay, others' doomed records can keep a waiting ladder from hearing the builders, so that it does not climb.

## How it showed

At a full relay, a stranger or an account can stop a wallet's ladder from hearing the builders, and then take its coin. A stranger pays 5,300 sat once, and broadcasts 1,000 rivals of that payment, which every builder refuses. Or an account fires 1,000 forged transactions, within its default quota and for no fee of theirs. A wallet's ladder is then acknowledged as `waiting`. Half a minute later a rival of 2,000 sat reaches the builder. 30 s after that the ladder, which has rungs of 4,000 sat and more, has not climbed, and `listatrisk` is empty. The next block confirms the rival. Without the junk it climbs at once. A waiting package was likewise not offered to a restarted builder within 60 s. It breaks "it climbs when a rival outbids it" and promises 3 and 4.

## Cause

Only the best 16 MiB of waiting records stay with the courier (`saved/src/cache.rs`), in one order for all owners, and by the fee that each claims. That is so even if most builders refuse it, or its signature is forged and nothing of it is sent (`saved/src/calls/firing.rs`). The rest take turns of 4 MiB and 12 s, so 300 large records make a lap of five minutes. That is by reading, and it fits the runs. Rank last what is unsendable or refused for good, give each owner a share, and always keep a ladder that can climb. f7429a71 does it too, with the stranger's rivals.

## Left to try

No cure has been built. The idea under Cause is untried.
