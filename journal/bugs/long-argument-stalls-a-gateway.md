# long-argument-stalls-a-gateway

- **State:** open
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of the fixes for crowds
- **Cases:** `long_arguments_do_not_hold_up_a_gateways_rescue`, `long_arguments_take_bounded_memory_at_a_gateway`
- **Tests:** none

## Known issue

Two strangers' requests of 32 MiB can take 6 GB at a gateway, and hold up its rescues for over 10 s.

## How it showed

- **Steps:** Two strangers each send a gateway one `gettxspendingprevout`, whose list is 4.7 million times `{"":0}`. A wallet submits packages meanwhile.
- **Expected:** Each is acknowledged within a second. A node does that, and peaks at 261 MB.
- **Got:** One took 12.4 s, and the gateway peaked at 6.3 GB.

## Cause

`Call::param` (`crates/gateway/src/call.rs`) decodes all the arguments into a `serde_json::Value` to look at one. That takes a hundred times their size, which no room covers. It runs on the gateway's two serving threads, and again for each question that `company` (`front.rs`) asks. `leaves_pool_out` and `without_long_poll` decode in the same way.

## Cure

Split the arguments as raw values, and decode only the wanted one into its own type. Do so once, in `Call::admit`, and on a worker if the request is long.
