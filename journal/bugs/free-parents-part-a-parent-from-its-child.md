# free-parents-part-a-parent-from-its-child

- **State:** fixed
- **Rank:** 3
- **Kind:** security, broken promise
- **Found by:** the independent test of strangers and crowds
- **Cases:** `free_parents_of_many_coins_part_no_parent_from_its_child`
- **Tests:** `free_parents_of_many_coins_part_no_parent_from_its_child`

## How it showed

A victim broadcasts a parent with no fee through an Electrum server. Another client broadcasts 30,000 free transactions, four on each of 7,500 coins, which takes 2 to 4 s and costs nothing. The victim's child then got -25.

## Cause

All strangers share the node's 8 MiB of refused transactions, and the node cannot tell them apart.

## Fix

The Electrum server can. Each connection keeps its own broadcasts that lacked only fee, up to 1 MiB and for ten minutes, charged to its client. If the node has forgotten them, they are sent again [in one package](refused-child-saves-its-refused-parent.md) with their child.

A child that comes on another connection, or straight to a node with the strangers' password, still depends on the shared memory, as the specification says.

## Cost

The server decodes each lone broadcast, and the node judges such a parent once more. Neither was measured.
