# fast-node-outranks-a-new-stores-merge

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a reading of the cure for [the other direction](one-fast-stamp-outranks-another-stores-later-calls.md)
- **Cases:** `new_stores_arming_outlasts_its_merge_into_a_node_whose_clock_was_once_fast`
- **Tests:** none

## Known issue

If a node's clock was once fast, its earlier calls can end the later ones that you merge in from a store that was never restored from it. If the restore says that this node's stamps are ahead, arm and submit those again.

## How it showed

A node saves one payment while its clock is an hour fast. The clock is put right. The node disarms a channel, and stops. An empty stand-in acknowledges a justice for that channel, and its backup is merged into the node. The justice is not armed there.

Without the fast payment it is.

## Cause

For that hour all of the node's stamps are ahead, and the stand-in has met none of them. So the disarming has the higher stamp.

## Why it is open

The other direction is cured by repeating the calls that were made after the backup, whose time is known. Here that would take the time of each of the node's calls, and a stamp that is ahead does not tell it. To raise all of the backup's calls would undo the node's truly later ones. A cure needs that time beside each stamp, which changes the stored format.
