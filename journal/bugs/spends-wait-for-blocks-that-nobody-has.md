# spends-wait-for-blocks-that-nobody-has

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the promise check, as W1 in `watching+lost-chain`
- **Cases:** `spends_are_listed_although_nobody_has_the_old_blocks`
- **Tests:** `spends_are_listed_although_nobody_has_the_old_blocks`

## Conditions

After a start from a snapshot, a node that keeps every block can answer `listspends` with -28 until it has fetched the old blocks, which is for ever if no peer has them.
One watched outpoint was spent below the snapshot, and the node has no finding for it. That holds back the whole list, also the spends in new blocks. `/events` still tells those, and armed records still fire.

## Cause

While old blocks are being fetched, the scan sets such an outpoint aside as unchecked, and a node lists nothing until all are checked. It could list that spend as `searching`.

## Fix

The spend is listed as `searching`, or as `forgotten` if the node does not know its transaction. Cursors stay before its row, which is checked again when the old blocks have come or stop coming.
