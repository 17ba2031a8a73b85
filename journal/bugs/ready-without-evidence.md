# ready-without-evidence

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `ready_when_two_emptied_nodes_meet`, `emptied_builder_signs_on_an_empty_chain`, `ready_after_three_seconds_among_starting_peers`, `ready_at_once_as_the_only_published_builder`, `ready_when_its_source_stalls_for_six_seconds`, `ready_after_a_minute_without_a_source`, `pruned_relay_starts_over_and_answers_from_genesis`, `emptied_nodes_do_not_answer_from_an_empty_chain`, `emptied_nodes_do_not_answer_or_build_from_nothing`, `emptied_builders_do_not_answer_before_they_hear_their_healthy_peers`
- **Tests:** `emptied_relays_do_not_vouch_for_each_other`, `two_builders_of_three_do_not_start_a_chain`, `the_only_published_builder_waits_to_be_dialled`, `a_builder_without_an_address_does_not_start_a_chain_with_an_emptied_fellow`, `a_node_that_loses_its_source_half_way_is_not_ready`, `a_whole_network_comes_back_unaided_although_its_builders_are_emptied`, `a_network_that_has_lost_a_builder_starts_on_the_operators_order`, `relays_on_an_island_have_a_builders_word_by_courier`, `a_starting_node_hands_its_packages_to_the_builders`, `a_peer_that_is_starting_too_excuses_no_low_answer`

## How it showed

Two emptied nodes took each other's word, and a builder then signed block 1 of a chain that had 31. So did a node whose source stalled for 6 s, or that had none for 60 s.

## Cause

Silence was taken for proof. Three timers ended a start, and a builder believed a peer that was starting too.

## Fix

The timers are gone. A start ends on the word of a ready peer that the node named or chose. Where none is ready, a builder needs the tips of every fellow builder
and every named node, and dials those that it otherwise would not. A builder also names its tip on a courier's link, or relays on an island would never start.
A node that is slow to start hands its packages to the courier as they were saved, and acts on the answers once it is ready.

A majority of the builders was tried as a quorum, and failed: one builder can make a block alone, so two of three answered height 3 of 30.

The first fix asked only for the fellows that a builder could reach. A model review emptied a published builder and one without an address, and the second was ready at height 0
on the first's tip, while a third had the chain. Now such a builder waits for the word of one that has seen them all.

A test demanded the wrong answer after 3 s, and now forbids it. The judge of fault runs skipped a restart whenever a peer was starting too, and now judges it.

## Cost

Availability. If no node is ready, one missing builder or named node stops the network until an operator calls `assumeready`. That includes a new network, and a
builder with no published address. A relay with no ready node in reach saves nothing and climbs nothing. The wire has one more message.

Six of the model reviews' cases found a network with a builder absent or scripted. Our copies call `assumeready` for that, or start the real builder first. Each set-up is also a history in which to answer is wrong:

| Case | What the builders that are up see | The history that looks the same |
|---|---|---|
| `strangers_do_not_keep_a_builder_from_a_fellow_builders_block` | An empty disk, and no call from the fellow that has no address | `emptied_published_builder_waits_for_the_unpublished_one`, with a longer pause |
| `listed_builder_starves_another_builders_links` | Two of three are empty, and the third's port is closed | `emptied_builder_signs_on_an_empty_chain`, with the keeper restarting |
| `lost_headers_do_not_speed_up_the_chain` | Six of seven are empty, and the seventh never calls | The case itself: the seventh has 40 acknowledged blocks on its disk |
| `repeating_a_ladder_gives_a_lone_builder_nothing`, `one_builder_of_five_sets_the_going_price`, `payment_leaves_an_island_although_one_of_two_builders_lies` | All are empty but one, which reports prices, names no tip, and drops every gossip link | That one runs 33d1d67, which names no tip to a courier, and has the chain. Its gossip connections are reset on the way, which nothing authenticates |

A closed port, a report of prices and the age of a file prove nothing about a chain. A mark beside the key, that it has run before, would let all six through, but would be lost with the machine: a builder that was restored
from its key alone would then found a second chain. The rule that the model reviews sketched asks for the same tips, and would wait in all six too.

What remains is [start-beside-silent-peers](start-beside-silent-peers.md), [emptied-builders-that-name-nobody](emptied-builders-that-name-nobody.md) and
[last-builder-needs-a-named-peer](last-builder-needs-a-named-peer.md).
