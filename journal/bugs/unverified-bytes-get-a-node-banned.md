# unverified-bytes-get-a-node-banned

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `forged_twin_gets_an_honest_relay_banned`, `forged_twin_does_not_end_links_between_builders`, `imported_forgery_gets_the_courier_banned`, `an_import_with_one_wrong_bit_gets_the_node_banned_by_every_builder`, `a_ladder_with_an_undone_dusty_ancestor_gets_the_node_banned_by_its_peers`
- **Tests:** `a_relay_carries_on_no_witness_that_it_has_not_verified`, `only_what_no_peer_could_blame_is_sendable`, `an_imported_forgery_is_sent_to_nobody`, `a_ladder_climbs_without_an_undone_ancestor_that_has_dust`

## How it showed

A stranger pushed a forged twin of a pooled parent, with a child under the floor. The relay carried both on, and every next hop banned it. A node
was banned in the same way for an imported record with a bad signature, and for a saved ancestor with dust that a reorganization had undone.

## Cause

The pool skips members that are pooled or confirmed, and express forwarded what it had received. The courier and express were given every
open record, whatever the pool had said of it.

## Fix

What is not pooled leaves a node in two ways, and the pool now says what goes. Express carries on the bytes that were judged: the pool's own for a
pooled member, and nothing for a confirmed one. A record goes through `Pool::sendable`, which leaves out each transaction that is not known to
be valid or that only a block may hold. The rest of the record still goes, since a builder may have that ancestor in its chain.

The rig of the node's tests fails if one node blames another. The fuzzer makes forged twins with children, and fails if a node pushes or offers one.

## Cost

An imported record is not sent until this node has the coins that it spends, and has verified it. A builder that lacks a dusty ancestor says
`bad-txns-inputs-missingorspent`, where it said `dust`.
