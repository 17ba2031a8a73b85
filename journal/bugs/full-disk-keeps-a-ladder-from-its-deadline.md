# full-disk-keeps-a-ladder-from-its-deadline

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise, wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `ladder_meets_its_deadline_while_the_disk_is_full`
- **Tests:** `a_ladder_meets_its_deadline_while_the_disk_holds_the_tip_back`

## How it showed

A relay's disk filled. Its tip stopped four full blocks later, and two blocks before the deadline the builder still had rung 4 of 11.

## Cause

Blocks that wait for the disk are bounded, so the tip must stop. Ladders went by the tip alone. After a restart such a node could not catch up either, and so looked at no record.

## Fix

While a failing or hung disk holds the tip back, deadlines go by the best signed header, which needs no disk. Records get their looks then even if the node is not ready. From three blocks behind it answers -28, but for `getblockchaininfo`, which shows both heights and says `initialblockdownload`.

## Cost

Such a node cannot see that a rung has confirmed, so it may show a top rung that the builders refuse. It does not climb for the blocks that it cannot connect.
