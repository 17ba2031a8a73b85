# stranded-relay-ignores-a-peer-with-every-block

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of upgrades and the chain's storage
- **Cases:** `pruned_relay_follows_a_reorganization_through_a_peer_with_every_block`
- **Tests:** none

## Known issue

A pruning relay that must undo a pruned block stays on the old branch if no builder and no pruning node is among its links. It answers -28, so give it such a peer, or empty its `chain/`.

## How it showed

A pruning relay with no courier had one peer, which kept every block. Over two minutes after six blocks were undone, it had not followed.

## Cause

Only a snapshot meets `Need::Stranded`, and a relay that keeps every block serves none. To start again from genesis would cure it. But a long chain takes days, in which the node saves nothing, whereas now it saves and sends. No cure has been tried.
