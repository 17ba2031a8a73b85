# long-argument-stalls-a-gateway

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of the fixes for crowds
- **Cases:** `long_arguments_do_not_hold_up_a_gateways_rescue`, `long_arguments_take_bounded_memory_at_a_gateway`
- **Tests:** `long_arguments_take_bounded_memory_at_a_gateway`

## How it showed

- **Steps:** Two strangers each send a gateway one `gettxspendingprevout`, whose list is 4.7 million times `{"":0}`. A wallet submits packages meanwhile.
- **Expected:** Each is acknowledged within a second. A node does that, and peaks at 261 MB.
- **Got:** One took 12.4 s, and the gateway peaked at 6.3 GB.

## Cause

`Call::param` (`crates/gateway/src/call.rs`) decodes all the arguments into a `serde_json::Value` to look at one. That takes a hundred times their size, which no room covers. It runs on the gateway's two serving threads, and again for each question that `company` (`front.rs`) asks. `leaves_pool_out` and `without_long_poll` decode in the same way.

## Cure

Split the arguments as raw values, and decode only the wanted one into its own type. Do so once, in `Call::admit`, and on a worker if the request is long.

## Fix

A gateway looks into no arguments of over 16 KiB, and routes such a call in the safe way: to the leader, in a request of its own. It decides that once, on a worker if the request is long.

## Cost

None that a client would notice.
