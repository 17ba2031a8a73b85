# How a tip stands to the builders' tips

## The problem

"Behind" had three measures: the blocks that a node could reach, the heartbeats, and whether a snapshot was being fetched. Each had exemptions. Four bugs lay between them: [a stranded relay](bugs/stranded-relay-answers-from-the-undone-branch.md), [one that only heard of blocks](bugs/relay-ignores-how-far-ahead-the-builders-are.md), [a trailing builder](bugs/trailing-builder-is-healthy.md) and [a node that had ruled out the builders' branch](bugs/health-is-ok-below-every-builder.md).

## The choice

One function compares the tip with each fresh heartbeat, and takes the worst that holds for more than half of them. The further ahead they are, the shorter the grace.

Counting their lead as a lag would have been less code. But an unready node refuses rescues and stops its ladders, although its courier still works. So the standing decides only reads, the label and `/health`.

## The property

`crates/node/tests/it/readiness/true_chain.rs` runs one builder and four relays through 30 random cuts, rulings, restarts, emptied disks and reorganizations. About half of the relays keep two blocks, and so need snapshots. It keeps its own record of when the chain reached each height. A read with no label must lack no block for over 30 s, and no thirteen for over 15 s. Once the faults stop, each relay that made no ruling must reach the tip within three minutes.

| Code | Seeds that fail |
|---|--:|
| With `freshness.rs` of 5c6418f6 put back | 74 of 100 |
| The first fix | 79 of 150 |
| Now | 10 of 2,000 |

All of the first fix's failures were at the relay that rules blocks out. Its tip fell, and it kept the standing of its old tip for 30 s. The standing now starts anew when the tip falls, and a branch that is ruled out sets the label at once if it is thirteen blocks ahead.

The ten that are left gave no wrong read. In each [a relay stayed a block or two behind](bugs/relay-stays-a-block-behind-a-pruning-peer.md).

The property has no lying builder and no builder that trails. Those have examples in `standing.rs` beside it.
