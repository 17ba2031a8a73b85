# full-disk-of-the-first-judge-stops-acknowledgements

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for peerless-node-overrules-two-refusals
- **Cases:** `a_full_disk_at_the_leader_stops_no_bump_and_revives_nothing_in_the_events`
- **Tests:** `a_group_answers_as_one_node_while_its_members_fail`

## How it showed

Two of a gateway's nodes had just been restarted, or had no peers, and the disk of the third filled. Every rescue then got error -20, although the two saved it: 514 of 514 over 26 s after the restarts, and 777 of 777 without peers.

## Cause

[That fix](peerless-node-overrules-two-refusals.md) made them wait half a second for the third's verdict. `storage-failed` is no verdict, but it starts the round's shorter wait for the rest.

## Fix

A node waits only until the requests to the better ones have ended, with a verdict or without.

## Cost

Once the two have acknowledged something, the third lacks it and no longer judges first. If they have no peers, they then [overrule its refusals](node-that-lacks-a-rival-overrules-a-refusal.md) again: a black-box check of this fix saw 59 of 60 pinned rescues get `success`.
