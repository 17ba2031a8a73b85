# records-grow-in-a-reorganization

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, crash or hang, security
- **Found by:** the model review of 33d1d67
- **Cases:** `small_records_do_not_take_gigabytes_in_a_reorganization`, `record_that_grew_in_a_reorganization_can_be_imported`
- **Tests:** `large_undone_ancestors_are_kept_once_and_for_as_long_as_a_record_needs_them`, `a_conflict_of_a_shared_ancestor_is_one_of_every_record_that_borrows_it`, `a_reorganization_leaves_room_in_the_quota_for_a_new_package`, `shared_ancestors_move_with_their_records_and_are_kept_once_there_too`, `a_borrowed_ancestor_is_not_taken_for_verified`

## How it showed

Sixty payments of 200 bytes descended from 20 MB of a stranger's transactions. When those were undone, the records took 1.2 GB of disk and 3.8 GB of memory. They passed the quota, so the next rescue was refused, and none could be imported elsewhere.

## Cause

Each record took its own copy of up to 512 undone ancestors, of any size, with no look at the quota. The background writes were bounded in number alone.

## Fix

A record takes in undone ancestors up to 128 KiB, while all records use under half of the quota and under 64 MiB waits for the disk. The rest is saved once, under keys of its own, and records borrow it (`saved/shared.rs`). It is deleted when the last of them ends. It counts toward the quota, and may take a quarter of it and at most 256 MiB. A background write stops at 4 MiB.

At first an export left out what the record borrows, so a backup or a refill lost ancestors that an older program had carried. An export now has them, and an import with over 512 KiB of ancestors shares them again. Since they may thus come from another node, a record that borrows has its signatures verified.

A bound on bytes alone was rejected: it drops the furthest ancestors, which are the first that must confirm. So was keeping the undone blocks for as long as a record needs them, which would stop a relay's pruning without end.

## Cost

Shared ancestors are in memory as well as on the disk. A backup has them once for each unconfirmed record that borrows them, or [beyond 8 MiB](huge-undone-family-is-not-exported.md) once for each page of records. Beyond their bound, as beyond 512 transactions, an ancestor is left to the pools. The store has a new kind of key.
