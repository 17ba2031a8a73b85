# narrow-builders-make-rescues-late

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a rehearsal on many machines
- **Cases:** none
- **Tests:** `lasting_losses_on_many_links_narrow_gossip_until_they_have_long_stopped`, `a_narrow_one_fills_its_window_from_its_fellows_however_many_relays_it_has`, `one_of_many_builders_skips_every_other_round_while_the_rival_in_a_refusal_stands`, `each_fellow_is_offered_a_loser_once_more_although_one_is_slow_to_answer`, `a_narrow_one_hears_of_everything_soon_from_four_fellows_and_from_all_afterwards`

## How it showed

With six builders of 40 capped at 20 Mbit/s for 15 s, rescues took up to 9 s and payments 13.

## Cause

A builder received 51 Mbit/s, and the shaper's short queue dropped packets. About a third of that was its fellows' own outbid packages, offered again in every round. It also went on sending its feed, and fetching as much as ever.

## Fix

A builder [reads its losses from the kernel, sheds, and fetches within one window](../narrow-builders.md). It no longer repeats what a rival keeps out of its own pool. That page says which runs have shown this, and which have not.

It came back among 7,404 nodes. The link stayed full, so a busy source's connection was stuck for the whole cap, and gossip was no second way. Builders now [retry no outbid package, and a narrow one relies on four fellows](../narrow-builders.md#after-the-run-of-7404). Payments can still be late where the link has too little room for them.
