# long-poll-goes-back-to-a-paused-leaders-tip

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `long_poll_keeps_the_tip_while_the_leader_is_paused`
- **Tests:** `long_poll_keeps_the_tip_while_the_leader_is_paused`

## Conditions

The promise is that a gateway never shows less work than it has shown. A block must arrive while a read waits for the leader, and the long poll must follow that read at once. A client that follows the tip would take it for a reorganization.

## Cause

`ask` in `crates/gateway/src/reads.rs` has the tip chosen before it raises `shown_work`, so the gateway keeps the leader's old tip until its next probe. `next_block` gives that tip without comparing it with `shown_work`.

## Fix

A read that shows more work has the gateway choose its tip again before the reply goes out.

## Cost

None was measured.
