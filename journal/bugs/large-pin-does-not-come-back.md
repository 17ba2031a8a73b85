# large-pin-does-not-come-back

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_ladder_climbs_over_pins_that_are_heavier_than_a_message`

## Known issue

A ladder at a node without a courier does not learn of a pin that only distant nodes hold, if the pin is heavier than a link on the way may push (100 to 500 kB, or less on a busy link) or has over 192 transactions. It then climbs only a rung for each block, and the next block can confirm the pin. Leave the courier on at nodes that hold ladders, and the builders' refusals will raise them.

## Cause

A rival comes back as one message, within the link's allowance for pushes. No answer is sent if it does not fit, or if the rung was only offered to a node that had already refused it.

## Tried

A new message carries three full clusters where 62 transactions fitted before, which cured [the long pin](long-pin-does-not-come-back.md) and does nothing for a heavy one.
A part of the pin would name too low a price, and its bytes cannot be left out, since the signatures are the proof. A cure needs an exchange in which each node on the way back offers
the rival and holds it until it is fetched, with a bound against strangers who use that for free relay. That was not built.
