# gateway-denies-its-builder-while-that-is-down

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of groups under faults
- **Cases:** `gateway_says_to_try_again_while_its_builder_is_down`
- **Tests:** none

## Known issue

While the only builder in a group is down, its gateway answers a call that makes a block with the final error -1, where it should give -28.

## Conditions

One member is a builder, and two are relays. The builder is killed. `generatetoaddress` at the gateway gets "Only a builder can make blocks". By reading, `submitblock` and `generateblock` do too, also while the builder is on another tip.

## Cause

`build` in `crates/gateway/src/reads.rs` skips the members that are down, and passes on the last relay's error.
