# builders-that-meet-only-at-relays

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `pruned_relay_cannot_carry_blocks_between_builders`
- **Tests:** `a_builder_does_not_start_a_chain_with_the_emptied_relay_that_leads_to_its_fellow`, `builders_that_meet_only_at_a_relay_come_back_unaided`, `a_relay_that_had_nobody_to_ask_vouches_for_nothing`, `a_relay_that_wakes_with_a_builder_tells_it_nothing_from_before_the_pause`

## How it showed

No builder published an address. One came back empty, together with the relay that it names, and answered and built from height 0 while another builder had the chain.

## Cause

There were two. Such builders never link to each other, so a cold start went by the named nodes alone. And the relay between them, which has nobody to name, was ready at once and vouched for its empty chain.

## Fix

The fellows now count here too. A relay that cannot vouch tells its builders whose tips it has seen, and a builder takes that from the relays that it names.
A relay that had nobody to ask still answers its own clients, as the specification says, but vouches for nothing until a ready builder has shown it the same tip.

A model review paused such a relay together with a builder, and both answered from the old tip at once. The relay had ignored the pause, since it named nobody, and one that did notice passed on
tips from before it. Now a node asks after a pause whenever it has a peer whose word counts, and passes on only what it has heard since.

## Cost

One more message. Where no builder publishes an address, a network with no ready node needs `assumeready` unless some builder shares a named relay of this version with each of the others.
A builder that names nobody at all is [another bug](emptied-builders-that-name-nobody.md).
