# payments-are-late-at-a-short-builder

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the simulator and the rig, with [builders that are short of time](../short-builders.md)
- **Cases:** none
- **Tests:** `nothing_is_late_at_a_third_of_the_builders_that_are_short_beside_censors`

## Known issue

A builder with about half the processor time that it needs gets its rescues in time, but many payments after more than ten seconds.

## How it showed

In the simulator, seven builders of 20 have 55% of what they need, and five others withhold. No rescue takes 3 s, but 33 of 169 payments are late. In the rig 0.3 to 9% were late, 20% with full blocks, 22% with no thread for links, and 46% under attack. [On an idle machine](../short-builders-pulling.md#on-an-idle-machine), and after the first cures, up to 42% were, and 26 to 38% with full blocks. With 80% of its need, only full blocks made any late.

## Cause

A short builder pulls its payments with the time that rescues leave. [In the rig](../short-builders-pulling.md) that is too little: with 28% of its time it took 750 a second of 2,500, since offers and gossip's ticks used the rest. A block or a burst then starts a backlog, which it works off in order.

In the simulator it fetches next to nothing for the first ten seconds. That has not been traced. A rescue that all four of its givers withhold waits in the same backlog, or for its retry. The slowest took 6.2, 8.8 and 10.5 s with three seeds, the last with a trial's change, and 2.7, 8.7 and 7.8 s at 0ac83ce4.

## Left to try

Pulling has more weight now, and pool sync and listing cost less. Next: have the entry builders give it their batches of payments, which need no offers, and send names in place of three of a rescue's four copies.
