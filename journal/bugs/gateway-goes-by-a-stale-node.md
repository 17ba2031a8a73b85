# gateway-goes-by-a-stale-node

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `reads_come_from_the_best_tip_when_the_nearest_node_is_cut_off`, `not_found_on_the_best_tip_is_not_overruled_by_a_node_on_a_lost_branch`, `a_tie_does_not_make_the_tip_go_back_and_forth`, `a_stale_node_does_not_get_a_double_spend_acknowledged`
- **Tests:** `a_lost_branch_neither_moves_the_tip_on_a_tie_nor_confirms_a_payment`, `a_lost_branch_tells_of_no_confirmation`, `a_parent_is_paired_with_its_child_by_the_next_leader`, `reads_of_a_group_do_not_go_back_to_less_work`, `a_member_on_an_old_tip_tells_of_no_displacement_and_judges_nothing`

## How it showed

With two nodes at height 25 and the nearest cut off, 30 of 30 reads said 5. A payment whose conflict had confirmed was given three
confirmations from a lost branch. In a tie, every long poll told of a new tip. A double spend of a confirmed payment was acknowledged.

## Cause

The gateway had no tip of its own. It took the first answer with as much work as it had *shown*, so a quick stale node kept that low.
A tip was only an amount of work, and submissions and events knew no tip at all.

## Fix

The gateway chooses one tip, by hash: the most work among the nodes that are up, and on a tie the one that it has. Reads, statuses,
long polls, blocks and `confirmed` events come only from a node on it, and `/health` names one that stays off it.

A submission goes only to nodes on that tip. Discounting a stale node's verdict would not do, since its record would spread by repair
and end the right one. Such a node still gets a copy of what another has accepted. Only if no node on the tip can judge is it asked,
so that a rescue is sent, and the answer is then -20.

Leaving nodes out first broke two things, when the tip moved from one node to another between a parent and its child. The outside check found
that the new judge did not remember a parent which had been refused for its fee, so the nodes that are left out now get `rememberparent`. And it
could lack a parent that had been acknowledged, so until it is repaired its "missing inputs" becomes -28.

## Cost

Just after a block, an acknowledgement can wait half of `patience_ms` for a second node to get it, and then for a copy. A read waits for a
slow node on the best tip, where a stale one used to answer. If a tip has been shown and its only node is lost, submissions get -20 until
another catches up. One new method.
