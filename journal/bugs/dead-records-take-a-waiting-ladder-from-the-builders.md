# dead-records-take-a-waiting-ladder-from-the-builders

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_strangers_doomed_pins_keep_no_wallets_ladder_from_climbing`, `an_accounts_forgeries_keep_no_other_accounts_ladder_from_climbing`
- **Tests:** `anothers_dearer_records_take_no_waiting_package_or_ladder_from_the_builders`, `its_owners_dearer_packages_take_no_climbing_ladder_from_the_builders`, `a_strangers_doomed_pins_take_no_other_strangers_claim_from_the_builders`, `forgeries_take_no_room_from_what_can_be_sent`

## How it showed

At a full relay, a stranger or an account can stop a wallet's ladder from hearing the builders, and then take its coin. A stranger pays 5,300 sat once, and broadcasts 1,000 rivals of that payment, which every builder refuses. Or an account fires 1,000 forged transactions, within its default quota and for no fee of theirs. A wallet's ladder is then acknowledged as `waiting`. Half a minute later a rival of 2,000 sat reaches the builder. 30 s after that the ladder, which has rungs of 4,000 sat and more, has not climbed, and `listatrisk` is empty. The next block confirms the rival. Without the junk it climbs at once. A waiting package was likewise not offered to a restarted builder within 60 s. It breaks "it climbs when a rival outbids it" and promises 3 and 4.

## Cause

Only the best 16 MiB of waiting records stayed with the courier, in one order for all owners, and by the fee that each claims. That was so even if most builders refused it, or its signature was forged and nothing of it was sent. The rest take turns of 4 MiB and 12 s, so 300 large records made a lap of five minutes. f7429a71 does it too, with the stranger's rivals.

## Fix

[Owners share the room](../charges.md#the-room-for-waiting-records), and fees order only one owner's records. What cannot be sent goes first. Ladders that can climb have a room of their own. Among the strangers, a record that no pool has taken goes before one that some pool has.

## Cost

Up to 192 MiB more of memory, at a full relay with that many waiting ladders. Beyond that, or beyond an equal share of it, an owner's cheapest ladders take turns as before.
