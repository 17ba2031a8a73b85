# peerless-node-overrules-two-refusals

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_member_that_lacks_a_rival_neither_judges_nor_is_read`

## How it showed

One of a gateway's three nodes had no peers. A pinned rescue got `success` in place of a quote, so its wallet did not bump. A child of 3,000 sat ended a ladder that had climbed to 20,000 on the other two, and a pin then confirmed.
For 2.4 s after a node restarted beside a pool of 106,000, every pinned rescue got `success` too: 121 in three restarts.

## Cause

That node's pool lacked the rival. It had every record, so it was asked at once. One node that accepts is enough, and its record was copied to those that had refused.

## Fix

A node that has no peers, or has come back or found peers in the last 30 s, lets another rule first, if one on the tip has had peers for longer. It is not given what that one refuses, unless for missing inputs.
The black-box check's cases now get the same quotes as without the fault, and none of 688 pinned rescues got `success` in three restarts.

A black-box check of the fix found [one new bug](full-disk-of-the-first-judge-stops-acknowledgements.md), and that it missed a node which starts just after its gateway, as when their machine boots. A node that has failed any probe now counts as having come back.

## Cost

Such a node is asked one round trip later, or half a second later if the others hang. After a cold start of everything, that goes for all but the first to come up. For that time, the gateway refuses a package that only its pool would have taken. Under full load and faults on four busy cores, ordinary payments were acknowledged in a median of 7.0 and 7.4 s, against 5.3 and 4.1 s before this fix and [the cutting of batches](batch-is-run-twice-behind-an-unseen-package.md).
[A node that lacks a rival for another reason](node-that-lacks-a-rival-overrules-a-refusal.md) still overrules the rest.
