# rescue-is-dropped-as-junk

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `relay_drops_a_pinned_rescue_as_junk_and_bars_its_way_back`
- **Tests:** `a_rescue_that_a_relay_has_dropped_as_junk_crosses_it_when_its_pin_goes`

## How it showed

With the courier off, a rescue was pinned at the builders for two blocks. A crowded relay dropped it as junk. When the pin went, the rescue did not arrive for as long as the relay stayed crowded.

## Cause

To a relay, a pinned rescue looks exactly like junk. Having dropped it, the relay had no answer when the builder asked who spends the vacant coin, did not pass the question on, and
refused the rescue when it was offered again.

## Fix

A relay passes such a question on if the coin is barred and the question came from nearer to a builder, so it cannot go round a loop. A barred package that is offered again is verified and
carried on by express, as one under the floor is. It stays out of that pool.

Lifting the bar on a neighbour's word would have been simpler, but one lying neighbour could then bring all junk back for nothing.

## Cost

Half a second for each relay that dropped it. A peer can have barred junk carried, within the allowance that it could already use by pushing it.
