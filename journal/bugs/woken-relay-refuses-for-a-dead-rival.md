# woken-relay-refuses-for-a-dead-rival

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of rescues on an old tip
- **Cases:** `woken_relay_refuses_no_rescue_for_a_dead_rival`
- **Tests:** `a_relay_that_catches_up_quotes_no_price_for_a_rival`

## How it showed

A relay holds a rival of 100,000 sat, and is paused through five blocks, the first of which conflicts that rival. Its link is silent for 1.6 s after it wakes. A rescue of 1,000 sat gets `insufficient fee` after one second, and is neither saved nor sent, although the builder would take it. That was so in 4 runs of 4, and once more with a round trip of 0.6 s in place of the silence. d8508d99 and 0ac83ce4 hold the call until they have the tip, and accept it.

A refusal that a newer block could lift should be -28. That is what a missing input gets, also after one second, where d8508d99 waited 1.6 s and accepted the payment.

## Cause

Since dd99d69d a relay judges a submission one second after a pause, and while it is behind. `depends_on_tip` exempted every refusal that has a quote, which was meant for a node that is cut off.

## Fix

While a relay [expects a better tip](woken-relay-raises-a-ladder-for-nothing.md), every refusal that a block could lift is -28, quote or not.

A node that is cut off still passes a quote on, as d8508d99 does. It has no tip to wait for, so -28 would leave its wallet no way to learn what would be saved.

## Cost

Such a relay gives no quotes until it has the tip. The wallet must call again, where d8508d99 held the call for up to 3 s.
