# woken-relay-refuses-for-a-dead-rival

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of rescues on an old tip
- **Cases:** `woken_relay_refuses_no_rescue_for_a_dead_rival`
- **Tests:** none

## Known issue

A relay that needs over a second to catch up after a pause can refuse a rescue for its fee, against a rival that a missed block has ended. Submit it again once the relay answers reads.

## How it showed

A relay holds a rival of 100,000 sat, and is paused through five blocks, the first of which conflicts that rival. Its link is silent for 1.6 s after it wakes. A rescue of 1,000 sat gets `insufficient fee` after one second, and is neither saved nor sent, although the builder would take it. That was so in 4 runs of 4, and once more with a round trip of 0.6 s in place of the silence. d8508d99 and 0ac83ce4 hold the call until they have the tip, and accept it.

A refusal that a newer block could lift should be -28. That is what a missing input gets, also after one second, where d8508d99 waited 1.6 s and accepted the payment.

## Cause

By reading, since dd99d69d `release_held` lets a submission go one second after a pause. `Node::unless_stale` turns its refusal into -28 only if `depends_on_tip`, which exempts every refusal that has a quote.

## Left to try

While the node is not ready, put a refused call back among the held ones for the rest of its 3 s, and then answer -28, quote or not.
