# receipts-expire-without-watches

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `receipts_stay_true_although_strangers_hold_every_spare_watch`, `receipts_that_a_lapse_has_voided_are_renewed_without_waiting_for_rounds`

## How it showed

A node with over 200,000 pooled packages said `holding` 0 of nearly all of them, although the builders had them. So did one with over 5,000, if others held the builders' watches.
It sent nothing again for that. But a loss among the packages without a watch was found only by its turn in the rounds, which for 900,000 came every 44 minutes. Any reorganization voided the receipts for as long.

## Cause

Each check of a package that the builder had no room to watch counted as a lapse, and a lapse voids every receipt that is not renewed within 12 s.

## Fix

A builder's summaries already name all that leaves its pool. A node with over 2,048 parcels now reads every builder's, and takes back the receipts that they name. The builder counts no lapse for such a reader.
After a lapse that does count, the node checks everything at once, as it does on a new link.

A subscriber is charged for the last five summaries, which it gets at once. At a flooded builder that would have paused each new link of such a node, so it now gets only as many as its share pays for.

At first a receipt stood if its child left and came back within one summary. A model review brought it back with a heavier twin of its parent, and the receipt was then false until its turn in the rounds. Every member that has left must now be back as it was.

More watches would have let a stranger take hundreds of megabytes from a builder.

## Cost

About 40 bytes for each parcel, and each builder's summaries. A builder that is older, or has 2,048 subscribers, is checked without pause at 96 kB a second if it has no room to watch, and only what was checked in the last 12 s has a receipt there.
