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

In the simulator, seven builders of 20 have 55% of what they need, and five others withhold. No rescue takes 3 s, but 33 of 169 payments are late. In the rig 0.3 to 9% were late, 20% with full blocks, 22% with no thread for links, and 46% under attack. In some of those runs payments took over 30 s, which has not been traced.

## Cause

By reading, a short builder pulls its payments with the time that rescues leave. Relays go on asking it for up to 8 s, and it still serves pool sync, so it begins with a backlog that it works off slowly. An offer that a hostile fellow has been asked for waits 2 s more.

## Left to try

Pulling in the order of the offers and waiting less for a fellow have both helped. Next: give pulling the weight of the payments that it replaces, serve no pool sync while short, and send names in place of three of a rescue's four copies.
