# narrow-builders-make-rescues-late

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a rehearsal on many machines
- **Cases:** none
- **Tests:** `lasting_losses_on_many_links_narrow_gossip_until_they_have_long_stopped`, `a_narrow_one_fills_its_window_from_its_fellows_however_many_relays_it_has`, `one_of_many_builders_sends_its_fellows_nothing_that_a_rival_keeps_out_of_its_own_pool`

## How it showed

With six builders of 40 capped at 20 Mbit/s for 15 s, rescues took up to 9 s and payments 13.

## Cause

A builder received 51 Mbit/s, and the shaper's short queue dropped packets. About a third of that was its fellows' own outbid packages, offered again in every round. It also went on sending its feed, and fetching as much as ever.

## Fix

A builder [reads its losses from the kernel, sheds, and fetches within one window](../narrow-builders.md). It no longer repeats what a rival keeps out of its own pool. That page says which runs have shown this, and which have not.
