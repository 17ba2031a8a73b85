# replaced-package-comes-back

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_replaced_payment_does_not_come_back_from_a_node_that_was_away`, `a_replaced_payment_does_not_come_back_from_a_backup`, `restore_brings_back_nothing_that_was_replaced_since`, `the_order_of_imports_decides_which_records_live`, `a_superseded_ladder_does_not_come_back_through_a_gateway`
- **Tests:** `a_payment_stays_replaced_however_often_its_replacement_is_bumped`, `a_backup_restores_the_same_records_in_any_order_and_mixed_with_older_ones`, `whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back`

## How it showed

A payment was replaced by a package, and that by a lone child. A backup, or a node that had been away, then brought the payment back for good. A ladder that came back paid 90,000 sat for 9,000.

## Cause

Superseding is not transitive. A superseded record was deleted, although it could be the only evidence against an earlier one.

## Fix

A superseded record stays, idle, and goes on ending others. So does one that is imported. No export says that it is superseded, or a package could be ended everywhere by a bump that is on one disk and then lost.
Refills and backups put idle records last. A node keeps the latest 64 superseded records that have the same outside coins, or 256 KiB of large ones and at least two.
At first it kept 64 of any size, and a loop of large bumps then freed no disk. A cap for each coin would not do: a loop of lone children would push out the record that has their parent.

## Cost

Each bump leaves a record on disk, and about 235 bytes in memory, until blocks end it. The cap [forgot too much](dearer-record-is-forgotten.md) at first.
