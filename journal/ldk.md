# Rescuing a real Lightning node

**The aim.** Everything else is tested with transactions that we made ourselves. `examples/ldk` puts the
`lightning` crate (0.2.9) on a running network, through LDK's own RPC client, and
`cargo test -p ferro --test it lightning` attacks it.

## Paying the quote

LDK bumps blindly, a quarter more each block and only up to five times its estimate, so by itself it
would not beat a 20,000 sat pin from 1 sat/vB. We could have raised the fee estimator's answer, but that
raises every channel's fees. Instead the glue adds `shortfall_sat`, as a feerate, to the one
`ChannelClose` event and hands it to LDK again. The test checks that the second try is accepted, and
pays less than 100 sat over the exact price.

The glue must also remember that feerate. Otherwise LDK's next bump starts low again, is quoted the
price of replacing its own package, and outbids itself with every block.

For the attacker's commitment we read a copy of her monitor and asked the copy to close, so none of
LDK's test-only features are needed. Both tests passed at their first run, with no change to ferro.

## A flaky test that was a real crash

The penalty test then failed 2 runs in 30, with LDK panicking: "Cannot use both
ChannelMonitorUpdateStatus modes". A monitor that has seen its funding spent answers `InProgress` to any
update. The channel manager, used to `Completed` from a synchronous store, panics at that. It takes only a
`commitment_signed` that arrives just after the block, which is something a cheating peer can aim for.
Waiting in the test until the channel was quiet would have hidden that, so the test was left as it was.

- **A wrong fix** (bbd4d4d). We guessed that the manager only had to see each block before the monitors.
  With a one-second sleep between the two listeners, the old order failed 18 runs in 40 and the new order
  none, so we landed it. Without the sleep, it failed 17 runs in 100. The manager learns of the spend
  from the monitor's events and not from the block, so the order cannot matter; our sleep had merely let
  the messages arrive before the monitor looked.
- **The fix** (bef8e9a). The store writes at once but always says `InProgress`, and the node confirms the
  writes after it has handled the events that close the channel. With a half-second sleep in the real
  gap, LDK logged the refused update in 27 runs of 40, and all 40 passed. Without it, 100 of 100 passed.

These were real processes, four to six runs at a time, on a shared machine.

## Not shown

HTLCs pending at a close, a ladder of LDK's children, and LDK following ample blocks: its client refuses
replies over 8 MB.
