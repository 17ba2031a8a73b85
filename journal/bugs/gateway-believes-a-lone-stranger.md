# gateway-believes-a-lone-stranger

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `a_node_of_another_network_is_not_read_for_being_the_only_one_up`
- **Tests:** `a_node_of_another_group_or_of_none_counts_as_down`

## How it showed

One of a gateway's three addresses led to a node of another network. The gateway was started while the other two were down, and gave that node's height.

## Cause

Its network was the one that most nodes had named, even if only one had answered.

## Fix

It has no tip until half of its nodes have named the same network. So it reads from none, and takes no verdict. A submission is still given to the nodes that are up, since they are most likely the right ones.
Half is enough, because a list in which half are strangers never works, and so cannot go unnoticed.

## Cost

A gateway that is *started* while most of its nodes are down answers -28 to reads, and -20 to submissions even if `copies` is lower, until one more has answered. Its health is 503 and says why. A wallet can call the remaining node directly.
A gateway that was running when they went down is not affected.
