# Reviewing the checks

Much of the node was rewritten after e160449, and its tests changed with it. Each changed test was then compared with the one that it
replaced, by someone who wrote neither. The rule: where a test is looser and the specification is not, make it strict again, and if it
then fails, fix the node or name the failure.

## Made strict again

| What had been eased | Now | Result |
|---|---|---|
| The judge let `saved` mean `waiting` if any pool had been full. | Another event must follow, as `rpc.md` says. | Passes. Tracing another `events` failure showed that a repeat of a waiting package broke this rule. |
| Packet loss no longer dropped every handshake. | The old fault is back, as `no-handshakes`. | Passes. |
| The siege allowed an unknown link over 0.5 s, and at full size held the other wallets to nothing. | All are held to 0.5 s. | The short run passes, at 0.43 s. At full size 5 of 39 waits miss, at 0.9 to 3.8 s, and the test names them. |
| The model allowed a ladder one more rung after a crowded step. | It does not. | Ten million steps had no new failure. |
| The model of copies asked the builders only for the lowest rung that one of them held. | They must hold the highest that any running node does. | Passes. |

A transport test, that a courier does not wait for a round of gossip, had gone with its queue. It is back, and passes.

Twenty of the 119 entries of `tools/break-rules` had stopped matching the source, three of them during the review. Mended,
[118 are caught](../results/broken-rules.md). The model missed "a ladder ignores its parent's other children" in 500,000 steps, where an
earlier mix of actions had found it in 120,000.

## Left as they are

- The metric `pauses` also counts waits to be served, and the slow reader's test goes by it. That is the defence which took the place of
  not reading, and a test of the mesh holds it to its rate.
- Timed contests no longer overlap a scheduled block. The old ones did, but counted a confirmed rival as an arrival.
- The pool's model follows a new rule for the floor after a reorganization, which `docs/spec.md` states.
- The model's bounds on a record's size differ by a factor of two or more, so only an example test has the quota's exact level.
- Four tests in `gossip/tests/jamming.rs` fail and are ignored, each with its reason. Nothing runs them.
- The new store's fault tests cover every case of the old one that still has a mechanism. Reading the store found no way to lose a
  synced write, provided that the disk writes a sector whole or not at all.

## A check that was wrong

`climbs` asked a ladder to climb for every block that its node connected after a look. But a block that was made before a rung was shown
cannot have passed that rung over. It now counts from the earlier rung, if some node showed the block before the `climbed` event was heard.
With no such proof the old rule holds. [Both judgements](../results/faults/first-pass) of the record that showed this are kept.

Two later runs failed `climbs` with blocks that had been *ordered* before the climb, and shown after it. An order is no proof that the block
existed, so we left them failing. Recording when each node first has a header would settle it.

## What the new checks found

The judge now covers stamps, superseding, imports and pairing. Superseding failed at once, in a way that the notes on the specification
admit and the specification does not. We named the failure and did not excuse it.

The wrong answer came from an accident. A disk was rolled back past an abandonment, so a stale submission that should have been turned away
became a repeat of a confirmed package. No wallet of the fault run had ever repeated one. The node said `saved` and nothing more, so a
wallet that only listens would have taken it for pooled. The model missed this because it asks for an event only when the state changes.
