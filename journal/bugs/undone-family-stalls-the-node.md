# undone-family-stalls-the-node

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang, security
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_turn_has_one_look_at_a_large_undone_family_and_those_leave_time_for_other_work`

## How it showed

A stranger paid a few of a node's wallets out of a family of 505 transactions with 22 inputs each. The wallets spent those coins, and the family was undone. The node then answered no call until a block confirmed it again.

## Cause

A look at such a record took 0.2 s: finding the next piece to offer, and listing what was in its way, were both quadratic. A turn counted it as a small look, and so could have dozens. Too much was in its way to be listed, so it was looked at again every 100 ms. The node took turns that long for pauses, and [held its calls](repeated-pauses-hold-calls-for-ever.md).

## Fix

Pieces are put in order once. The list of blockers is searched once for a run of inputs with the same neighbours, and not at all once it is full. A look at a [bulky](undone-chains-hold-up-other-records.md) record ends the turn, and those that are deferred get twenty looks a second between them. A node that is not ready judges a record once for a slice of a block, and not for each of its coins there.

## Cost

With 200 deferred bulky records, each waits 10 s for a look, unless a block concerns it or its deadline is near.
