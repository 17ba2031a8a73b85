# unread-templates-are-not-counted

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of overload
- **Cases:** `many_unread_templates_take_bounded_memory`
- **Tests:** `a_reply_keeps_room_for_what_it_has_yet_to_write`

## How it showed

- **Steps:** Pool 200,000 payments. Call `getblocktemplate` on one connection after another, and read only the status.
- **Expected:** Stalled clients are closed at 2 GiB.
- **Got:** Each holds 10 MB. 335 held 3.5 GB. 500 at once took 7.2 GB in 7 s, where the trial was stopped. Under a cap of 4 GiB (`RLIMIT_DATA`), the node aborted with `memory allocation … failed`. Four such clients did no harm.

## Cause

A template's transactions are an `Insert`, which keeps the whole list and three written pieces. `check_room` adds an insert to the size of its own reply, but takes no share of the common budget for it (`crates/rpc/src/text.rs:113`). So no shortage is ever noted. Lines are those of 5c6418f6.

## Fix

[Memory and time are taken before they are spent](../turns.md). A reply takes a share of the common budget for the transactions that it has yet to write, and keeps it until it has been sent.

## Cost

About 30 full templates can be on their way at once. A further one gets error -1 until a stalled client has made way.
