# merge-drops-a-justice-that-it-says-stays

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_keeps_a_justice_that_the_other_store_gave_its_funding_later`
- **Tests:** none

## Known issue

A merge can drop a justice, and say that it stays, if the other store armed it without `funding`, then with it, and disarmed the channel. Have wallets arm again after a merge.

## How it showed

A justice stays if neither store had seen the other's call. The merge exited 0 and listed it as kept, but its status was -5 and the cheat went unpunished. In random histories a disputed close of the node's was ended likewise. d8508d99 loses this justice too, and the control's.

## Cause

The tombstone of a row's earlier copies (kind 10) is left out by `tell` in `watch/export.rs`. So the channel's tombstone is put below the node's justice, and this one is not.
