# salvage-revives-a-ladder-for-good

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_ladder_stays_replaced_although_a_salvage_has_lost_its_note`, `a_ladder_stays_abandoned_although_a_salvage_has_brought_back_its_first_copy`, `a_salvage_ends_no_more_and_no_less_than_the_calls_did`, `no_salvaged_store_opens_without_its_mark`

## How it showed

A ladder was replaced by a package that was sent twice, or was itself sent three times and abandoned. One bit was flipped in its note, or in the deletion of its first copy. After `--salvage` the ladder was live again.
Neither the gateway's refill nor a restore ended it, and its top rung of 900,000 sat confirmed.

## Cause

A start ends a record again only if another lists its serial, and a repeat does not inherit that list. So only the note or the deletion said that the ladder had ended. What had ended it was still on the disk, so an import of that changed nothing.

## Fix

A salvage leaves a mark in the new log, before it sets the old files aside. A start that finds it [relates every record afresh](../../crates/saved/src/calls/salvage.rs), by the rules for an import, and keeps only the latest of equal records.
The mark is deleted after all that follows from it is written.

To have each repeat inherit the list would make a record grow with a loop of bumps, and would not help once the repeat in between is lost.

## Cost

The first start after a salvage reads each record [a few times more](start-after-salvage-takes-minutes.md). The mark takes the place of the census, so an older program opens the store and ignores it.
A store that an older program salvaged has no mark: restore its backup into an empty directory. As with an import, a bump that leaves out a coin ends nothing unless the node can tell that coin's value.
