# own-pools-pin-holds-a-ladder-down

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** `delivery_model.py`, whose judge had been given an excuse for it
- **Cases:** none
- **Tests:** `a_pin_in_its_own_pool_keeps_no_ladder_from_the_rung_that_the_builders_ask_for`

## How it showed

Only the node's own pool has a dear child of the shown rung, and only the builders have a rival. They would take a higher rung, but the ladder stays on the one that they all refuse.

## Cause

The node's pool refuses every higher rung, which would have to pay for that child. So the ladder fell back to the dearest rung that its pool accepts.

## Fix

It never falls back to a pooled rung below the one that the builders have asked for. A builder that has the child too keeps the lower rung, and any other takes the higher.

## Cost

Such a ladder is `waiting`, although its node's pool holds a lower rung. After a restart it shows the lower rung until the builders have refused it again.
