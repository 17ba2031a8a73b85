# large-pin-does-not-come-back

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_climbs_over_pins_that_are_heavier_than_a_message`

## Conditions

A ladder at a node without a courier does not learn of a pin that only distant nodes hold, if the pin is heavier than a link on the way may push (100 to 500 kB, or less on a busy link) or has over 192 transactions. It then climbs only a rung for each block, and the next block can confirm the pin. Leave the courier on at nodes that hold ladders, and the builders' refusals will raise them.

## Cause

A rival comes back as one message, within the link's allowance for pushes. No answer is sent if it does not fit, or if the rung was only offered to a node that had already refused it.

## Tried

A new message carries three full clusters where 62 transactions fitted before, which cured [the long pin](long-pin-does-not-come-back.md) and does nothing for a heavy one.
A part of the pin would name too low a price, and its bytes cannot be left out, since the signatures are the proof.

Then the rival was sent in parts. Each node on the way back held up to 10 MiB for a link, and sent it on as the link's allowance let it, so that it gave no more free relay than before.
These are the times until a rung entered the builder's pool, three links away, in virtual time and with no block.

| The pin | As it is | In parts |
|---|---|---|
| 2 transactions of 280 kB | over 120 s | 0.3 s |
| 4 of them | over 120 s | 2.6 s |
| 8 of them | over 120 s | 15.6 s |
| 24 of them | over 120 s | 67 s |
| 2 of them, after a stranger's 10 small payments that lose to another of 250 kB | over 120 s | 9 s |
| The same after 40 | over 120 s | 39 s |

So whoever makes the pin can fill the way back, with payments that never confirm. A faster allowance would let those few kilobytes draw megabytes along every route.
The gain was not worth a new message and 10 MiB that a peer can fill on each link, and it was left out.

## Fix

The builders' signed quotes now come back [through carriers](../carriers.md), in place of the pin.
