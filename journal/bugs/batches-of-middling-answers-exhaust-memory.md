# batches-of-middling-answers-exhaust-memory

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of the fixes for crowds
- **Cases:** `batches_of_middling_answers_take_bounded_memory`
- **Tests:** `batches_of_middling_answers_take_bounded_memory`

## How it showed

- **Steps:** Make a block of 3,000 payments. 1,000 strangers each send one batch of 60 `getblockscripts`, and read their replies. Each answer is of 473 KB.
- **Expected:** Strangers take about 1.5 GiB at most, and a node under a cap of 4 GiB stays up.
- **Got:** 4.8 GB within 10 s, and 6 GB with 2,000 strangers. Under that cap (`RLIMIT_DATA`) the node aborted with `memory allocation of 3782728 bytes failed`, which is eight answers. 5c6418f6 takes as much.

## Cause

`Text::write` (`crates/rpc/src/text.rs`) calls `make_room` only once a single answer has reached 1 MiB. So the buffer of such a batch still doubles, while `Share::cover` counts its length, rounded down to whole mebibytes. The batches take turns at the disk answer by answer (`write` in `crates/daemon/src/rpc/batch.rs`), so all the buffers grow side by side. How much of the rest is outgrown buffers that the allocator keeps was not measured.

## Cure

Count a reply's capacity, and take the room before the buffer grows. A list of pieces would need no growing at all. Let strangers' batches wait for a place before they begin a large reply.

## Fix

A reply of over 128 KiB grows by quarters, and is counted in steps of that size. A stranger's batch stops there once the room is gone. A trip's answers are written in one turn, and each kind of caller has its own turns at the disk.

## Cost

A stranger's read of the disk can wait for another's whole trip.
