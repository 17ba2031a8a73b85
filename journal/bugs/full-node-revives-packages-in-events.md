# full-node-revives-packages-in-events

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a check of clients' records against the promises
- **Cases:** `a_full_disk_at_the_leader_stops_no_bump_and_revives_nothing_in_the_events`
- **Tests:** `a_node_that_has_yet_to_hear_of_an_ending_does_not_revive_the_package`

## How it showed

One of a gateway's nodes had a full disk, and missed a bump. The stream told `ended` for the old package, and then `displaced` and `waiting` from that node, which could stay the last word.

## Cause

A node was heard for as long as it stayed up, whatever it lacked.

## Fix

A node is not heard while it reports trouble with saving and lacks records, unless all are so. At first its repair had to fail, and a black-box check of the fix showed that on a hung disk it never does. The gateway tells `missed` when that begins and ends, which covers what the node told just before.

A healthy node that is only late [is another bug](waiting-stays-the-last-word.md).

Ignoring every node that lacks a change was turned down. Nodes lack some for a moment after each block, and every block would then be a gap.

## Cost

Two `missed` for each such spell.
