# short-batches-swell-a-hundredfold

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of overload
- **Cases:** `many_short_batches_take_bounded_memory`
- **Tests:** `short_requests_of_many_elements_take_room_and_keep_no_wallet_waiting`, `many_short_batches_take_bounded_memory`, `unread_replies_to_short_batches_take_bounded_memory`

## How it showed

- **Steps:** Send `[{"method": "waitfornewblock"},1,1,1,…]` with 65,000 ones, which is 130,031 bytes. Do so on 400 connections.
- **Expected:** About 50 MB, as was sent.
- **Got:** 14 MB for each. 300 took 4.7 GB within 5 s. At that rate the 4,096 connections would take 58 GB. Under a cap of 4 GiB (`RLIMIT_DATA`), the node aborted with `memory allocation … failed`. Four such clients did no harm.

## Cause

A request of up to 128 KiB takes no room (`crates/rpc/src/requests.rs:17`). `decode` makes an envelope, an error and a boxed plan for every element before any is run (`crates/daemon/src/rpc/batch.rs:119`). That is about 220 bytes for two. Lines are those of 5c6418f6.

## Fix

[Memory and time are taken before they are spent](../turns.md). A request waits for room by the number of its elements before it is decoded, and keeps that room until its reply has been sent. A gateway uses the same code.

The replies swelled too: each element of two bytes gets an error of a hundred, and 900 clients that did not read them took 3.5 GB.

## Cost

One pass over each request, to count its commas. Ten batches of 100,000 calls run at once, and the rest wait.
