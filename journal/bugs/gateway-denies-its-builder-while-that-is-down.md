# gateway-denies-its-builder-while-that-is-down

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of groups under faults
- **Cases:** `gateway_says_to_try_again_while_its_builder_is_down`
- **Tests:** `gateway_says_to_try_again_while_its_builder_is_down`

## Conditions

One member is a builder, and two are relays. The builder is killed. `generatetoaddress` at the gateway gets "Only a builder can make blocks". By reading, `submitblock` and `generateblock` do too, also while the builder is on another tip.

## Cause

`build` in `crates/gateway/src/reads.rs` skips the members that are down, and passes on the last relay's error.

## Fix

The error is final only if every member has given it. Otherwise it is -28.

## Cost

A group without a builder also gives -28 while a member is down.
