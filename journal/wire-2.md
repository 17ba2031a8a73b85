# The wire as a crate, version 2, and passes that work once

## The problem

`relay::wire` imported the four protocols, and each of them imported it, so 36 files formed one cycle. Every message added since version 1 was also
disguised as an older one: an invitation as an offer that pays nothing, a subscription as a question about the txid of all zeros, a revision as a
`Pong`. The disguises had already caused [a bug](bugs/short-rival-has-two-encodings.md), and a builder computed every summary twice, once for revision 0.

## What was decided

- The codec, the messages, `Moment` and the names of nodes and links moved to `wire`. `Reader` and `Writer` are unchanged, since saved records use them.
- Version 2 gives each message a kind, and refuses any other version. Kinds that were honest kept their numbers.
- `Ask`, `Lacking`, the old `Arrivals`, `Revision` and both negotiations in the handshake are gone.

**One disguise was more than it seemed.** A builder's first `Checked` was documented as "you may send checks", so it looked as if it could go. It also
tells the sender where the builder's count of lapses starts. Without it, a lapse between the first receipt and the first check would pass unseen.
It stays, and the sender matches it to no check.

Whether to send compact transactions is now the sender's choice alone. Nodes always do. The tools that load a node still send the plain form, so
their figures can be compared with earlier ones. The Python peers gained an expander, written from the documents.

## Passes

A pass was 16 bytes that stayed the same until a restart, and travelled in the clear. Anyone on the path could replay it until the courier's credit was gone.

| Option | Why not |
|---|---|
| A new random pass in each handshake | A dial that a flood drops uses the pass up and brings no new one. That is the only case that passes are for. |
| A hash chain, of which the builder files the next eight | Nine lost dials end it, and it takes eight entries for each of 32,768 couriers. |
| A tag over the ephemeral key | `snow` draws that key while it writes the message, so the payload cannot depend on it. It would still need a memory of replays. |
| **A handle, a number and a tag, with a window of 64** | Chosen. Any number of dials may be lost, and each number works once. |

These were reasoned, and only the last was built. The handle is constant for a run, so an observer can still link a courier's dials, as its address
already allows. Changing the secret with each handshake would hide that, but a dialler cannot know whether its last message was read.

A builder uses a pass up even when nobody is waiting. Otherwise the passes of calm hours could be collected for a flood.

The dialler now hangs up on the wrong responder before its own identity leaves. The proof is 96 plain bytes, so `libp2p-identity` and `prost` are gone.

## Two checks that had gone weak

**A planted fault was caught by luck.** In the simulator's `everything`, waiting for ever on a silent relay makes packages late only if that relay
gets a link to a builder. At 070efa2 the plant was caught in 32 of 32 seeds, and after version 2 in 20 of 24. We did not find why the shorter greeting should matter.
The silent relays now also dial every builder, which is a stronger attack. Then it was caught in 16 of 16, the three missed seeds among them.
That was not the whole cause, for `withhold` then missed it in a seed. There the silent relays now have the shortest links to every node, and about 200 packages are late in each of 8 seeds.
In `everything` that made it worse, with 7 of 8 missed, probably because bumps then fill the silent relay's window first. So that scenario has one more silent relay,
which is as near but offers only the first version of each rescue. In seeds 1 to 8, 189 to 301 packages are then late, where 10 to 244 were.

**Refusing transactions of 64 bytes disarmed three attacks.** One input and one anchor make exactly that size. Nothing said so: the clue was that the
simulator's largest orphanage fell from 29 MB to 1 MB. Those attacks now use 65 bytes. Our first guess, that the new wire was to blame, was wrong.

Oddly, `hostile` was *later* with those attacks disarmed. Over twelve seeds at 24 nodes, its slowest payment took 6.9 to 10.2 s, against 6.8 to 9.5 s at 070efa2.
The slowest ones wait eight seconds for the fallback, and then for a flooded builder. That is [a known bug](bugs/rush-under-attack-makes-payments-late.md).
