# child-overtakes-its-parent-in-a-batch

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `a_broadcast_does_not_overtake_an_earlier_broadcast`
- **Tests:** `a_broadcast_does_not_overtake_an_earlier_broadcast`

## How it showed

- **Steps:** Send a batch of `estimatefee` and the parent's broadcast. Send the child's broadcast on the next line.
- **Expected:** The two are one package, as they are without the `estimatefee`.
- **Got:** The child is judged first, and gets `bad-txns-inputs-missingorspent`. The parent is then refused for its fee.

## Cause

A line of broadcasts alone runs at once, while a mixed line is queued (`crates/electrum/src/connection.rs:134`). Lines are those of 5c6418f6.

## Fix

The loop that reads lines carries out every broadcast, in order. A mixed batch is queued with those outcomes filled in.

## Cost

A read can show a broadcast that follows it in the same batch.
