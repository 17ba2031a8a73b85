# electrum-retries-a-parent-for-four-seconds

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of connectors
- **Cases:** `closes_sent_singly_reach_the_builder_in_time_without_a_majority`
- **Tests:** `closes_sent_singly_reach_the_builder_in_time_without_a_majority`

## How it showed

- **Steps:** Kill two of three members. On one connection, broadcast four parents with no fee, each followed by its child.
- **Expected:** All are at the builder within 10 s. The same calls at the gateway take 4.1 s.
- **Got:** 19.4 s. Each child waits 4 s for its parent's reply.

## Cause

The gateway answers a parent with -28 and `data.refusal`, so that the child can follow. The server takes every -28 for a node that is down, and repeats the call for 4 s (`crates/electrum/src/methods/broadcast.rs:73`). It reads no more of the connection meanwhile. Lines are those of 5c6418f6.

## Fix

A -28 that has a refusal is a verdict, and is passed on at once. Broadcasts that arrive together share the four seconds.

## Cost

None.
