# new-network-flag-forks

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `flag_that_is_left_begins_no_second_chain`
- **Tests:** `flag_that_is_left_begins_no_second_chain`

## How it showed

A sole builder with `--new-network` left in its command lost its `chain/`, or all its data. It answered height 0 after 0.1 s, and showed a spent coin, while its relay was at 30.

## Cause

The flag was believed whenever the chain was empty. The cases about disks gave it at every start, and so never saw this.

## Fix

A builder notes [beside its key](emptied-directory-passes-for-a-new-node.md) that the chain has begun, and then ignores the flag. The cases about disks give it only at a first start.

To refuse a start with both the flag and a chain would stop every unit that has it, and would not help a builder whose first restart is the one with an empty disk.

## Cost

To begin the same network again on purpose takes `assumeready 0`, or deleting that file.
