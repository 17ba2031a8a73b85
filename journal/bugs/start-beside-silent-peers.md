# start-beside-silent-peers

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `stranger_that_is_dialled_back_while_nobody_else_answers`, `named_peer_that_is_cut_off_cannot_vouch_for_its_old_tip`
- **Tests:** `a_start_does_not_end_on_the_word_of_a_peer_that_is_cut_off`, `a_recorded_heartbeat_passes_for_nothing`, `a_relay_that_restarts_while_the_builders_are_down_saves_rescues_and_gives_no_reads`

## How it showed

If every node that has the newest blocks is silent for the first 8 s of a start, the node can take the word of a peer that is cut off or lying, and answer from an old tip until one is heard. With two such peers it takes 2 s. Name several nodes that you trust in `peers.addnode`.

## Cause

A silent peer cannot be told from a dead one. A rule that waited for it would let one dead builder keep every restarted node down, and no bounded wait outlasts every pause.

## Tried

A single word, or that of peers which were only dialled, now waits 8 s for the others and not 2 s. That ends the cases with a pause of 6 s, but not the bug.

## Why no fix seemed possible

Take a node that starts, and hears one ready peer whose tip it has. All else is silent. In one history the others are dead and that peer is right: the node must come to answer, since a restart may cost only time,
and promise 3 asks for no more than one honest peer. Say that it answers after a time *T*. In the other history that peer is cut off or lying, and the nodes with newer blocks are paused for longer than *T*. The node receives
the same bytes at the same moments, so it answers from the old tip. No message helps: a cut-off peer has seen nothing that its twin has not, and a liar can repeat what the honest twin would say, builders' signatures included.
Any *T*, and any number of peers that the node can do with, has such a pair.

## Fix

A liar can repeat a signature, but not one over the node's own nonce. A relay now reads only on a builder's [heartbeat](../heartbeats.md). A peer's word still lets it save rescues,
and lets a builder build, with `may_be_stale`.
