# short-batches-swell-a-hundredfold

- **State:** open
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of overload
- **Cases:** `many_short_batches_take_bounded_memory`
- **Tests:** none

## Known issue

130 kB take 14 MB, and the node runs out of memory.

## How it showed

- **Steps:** Send `[{"method": "waitfornewblock"},1,1,1,…]` with 65,000 ones, which is 130,031 bytes. Do so on 400 connections.
- **Expected:** About 50 MB, as was sent.
- **Got:** 14 MB for each. 300 took 4.7 GB within 5 s. At that rate the 4,096 connections would take 58 GB. Under a cap of 4 GiB (`RLIMIT_DATA`), the node aborted with `memory allocation … failed`. Four such clients did no harm.

## Cause

A request of up to 128 KiB takes no room (`crates/rpc/src/requests.rs:17`). `decode` makes an envelope, an error and a boxed plan for every element before any is run (`crates/daemon/src/rpc/batch.rs:119`). That is about 220 bytes for two. Lines are those of 5c6418f6.
