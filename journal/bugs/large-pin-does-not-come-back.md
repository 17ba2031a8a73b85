# large-pin-does-not-come-back

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_ladder_climbs_over_a_pin_of_64_transactions`

## Known issue

A ladder at a node without a courier does not learn of a pin that only distant nodes hold, if the pin has over 62 transactions or about 100 kB, or if a link on the way has used up its allowance. It then climbs only a rung for each block, and the next block can confirm the pin. Leave the courier on at nodes that hold ladders, and the builders' refusals will raise them.

## Cause

A rival comes back as one push, within the link's allowance for pushes. No answer is sent if it does not fit, or if the rung was only offered to a node that had already refused it.

## Tried

Nothing was built. A part of the pin would name too low a price. A cure needs a new exchange, in which each node on the way back offers the rival and holds it until it is fetched, with a bound against strangers who use that for free relay.
