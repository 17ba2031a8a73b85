# undone-ancestor-lost-at-a-kill

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `ancestor_from_an_undone_block_outlasts_a_kill`, `ancestor_from_an_undone_block_outlasts_a_kill_on_a_sound_disk`
- **Tests:** `an_ancestor_from_an_undone_block_outlasts_a_kill`, `a_newer_copy_of_a_record_does_not_take_away_its_undone_ancestors`

## How it showed

A child was saved after its large parent had confirmed. A reorganization undid the parent, and the node was killed. The child then waited for good for its missing input, although the node had the undone block.

## Cause

Only the block scanner's memory knew which blocks had been undone, and the chain could be committed before the record was written again.

## Fix

A start hands the scanner the blocks that were connected and then undone within the last 1,024 heights. They are read only if a record lacks a parent that nothing else has. A pruned node keeps an undone block until the ancestors taken from it are on the disk, and after a start until every record has had its look.

An import could lose the same ancestor: a newer copy from a node that had not seen the reorganization replaced the record whole. It now keeps the ancestors that were here.

Noting with the saved packages how far they have followed the chain would take a write for each block. Making the chain's commit wait would tie it to another disk's health.

## Cost

After a start, the first record that lacks a parent holds up the node while those blocks are read once. A pruned node whose saved packages cannot be written just after a reorganization does not prune the undone blocks meanwhile.
