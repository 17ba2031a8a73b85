# Where the lines went

**The goal.** Replication, delivery, gossip and readiness were each to become one mechanism, so that `node`, `relay`, `gateway` and the crates
split from them would have fewer lines than at 070efa2, even with the new features.

**We missed it.** They had 52,051 lines, and at 639adf65 they have 64,118. Without tests, 39,191 became 50,955.

## The count

These are the lines of every `.rs` file under `src` in `node`, `relay`, `gateway`, `wire`, `sync`, `delivery`, `group` and `saved`, comments included
and test modules left out. Each file counts toward its main job, and a protocol's messages count with the protocol.

| Job | 070efa2 | 639adf65 | Change | The largest parts that went | What came |
|---|--:|--:|--:|---|---|
| Replication in the node | 834 | 5,686 | +4,852 | All of it: version vectors, endings sent through builders, held ladders | The log with recovery (2,960), and what joins it to links and records: leading, parking, applying |
| Watching and armed records | 0 | 3,513 | +3,513 | | A new feature |
| Saved packages | 9,840 | 11,852 | +2,012 | Dating blocks by clocks | Remainders, backups of one moment, incomplete stores, firing, trimming ended records |
| Snapshots of the coins | 0 | 1,801 | +1,801 | | A new feature |
| Delivery | 4,552 | 6,217 | +1,665 | The monitor (423), arrival feeds (292), the reporter (158) | Carriers, signed receipts, the builders' exchange, a second link |
| Heartbeats and clocks | 184 | 1,182 | +998 | Estimates of other nodes' clocks | Heartbeats |
| Blocks and readiness | 3,704 | 4,355 | +651 | Fetching pruned blocks through relays (467) | Signed previews, several sources for one block, staleness |
| Peers, forks, codec, wiring | 6,550 | 7,023 | +473 | Disguised messages | |
| Intake and scheduler | 2,072 | 2,541 | +469 | | Classes of work, and one scheduler |
| Gateway | 4,278 | 2,696 | −1,582 | Write rounds, repair (359), stamps (154), transfers | A router |
| Gossip | 7,177 | 4,089 | −3,088 | The express path (460), shortlists (195), the pacer (183), ranks (149) | Sketches |
| **All** | **39,191** | **50,955** | **+11,764** | | |

Watching and snapshots account for 5,314 of the growth, so the goal is missed without them too.

**The wrong guess** was that one log would be smaller than six ways of copying. Replication, with the gateway, went from 5,112 lines to 8,382.
The log met its estimate of 3,000. But the `raft` crate leaves out recovery from an old disk, and a rescue must be saved even with no leader, so parking is
still a second way for a record to travel. Delivery was estimated at 3,000 lines and the gateway at 1,500. Only gossip and the gateway shrank, and both gave a job to another part.

## Is any of it dead?

Very little. The compiler does not report unused public items, so we marked each public function, constant and field `#[deprecated]`, built everything, and listed those that raised
no warning. With a search by name, that found five fields, two constants and one function, which are gone. About 40 more serve only tests, and stay.
A search for repeated runs of six lines gave 144 pairs. Seven were the same to the letter. One of those was logic in the product, and is now written once.

## What is shared, and what is not

| | Now |
|---|---|
| Reading bytes | One `Fields`, under transactions, both stores and the wire's codec |
| Best first, starving nothing | One `FairQueue` |
| Backing off | One `Backoff` in virtual time, and `backon` for clients |
| Hex | `faster-hex`, and the module that comes with `bitcoin`. Using only the first would add a dependency to a dozen crates and remove none. |
| Spare copies of a climb | Still both file names and slots. A slot fails on a disk that copies on write, so dropping the names could lose a climb. |
| Metrics, event streams, HTTP limits | Still our own. [Why](status.md). |

## `Node`

Its fields were open to the whole crate, and it had 154 methods in 21 files. The orders and the group now own their logic, and are lent what they need. No part imports
`Node`, its fields are private, and `tools/check-cycles` exempts nothing. It is not much smaller: about 145 methods remain in `node/src/node`, of which 56 are public and mostly pass a
read on. Only comments still protect the order of the steps in `settle`.

## Names

Earlier entries keep the words of their day. This continues [the first table](words.md).

| Then | Now | Then | Now |
|---|---|---|---|
| a look at a record | reconciling it | a builder's word | received heartbeat |
| fate | chain status | a peer's word | peer tip |
| census | startup index | marooning | lost block |
| a record's note | record state | the roll | required peers |
| stamp | timestamp | fellows | builder peers |
| visits | cache rotation | room, guest (RPC) | limit, client |
| wishes | log requests | errands (fault runs) | uncontested wallets |

The types called `Standing`, `Draft` and `Question` each have a name of their own, and about 1,060 closures name their argument instead of calling it `it`.
*Judge*, *refill*, *park*, *ending* and *stranger* stayed, since replies, settings or metrics show them. So did the RPC field `stamp`.

## The broken rules

27 entries of `tools/break-rules` no longer matched the source. One broke a mechanism that is gone. The other 26 were ported and run, and the models caught 25.
They miss "a copy's rung is passed over by the block that called for it". That entry stays, so a whole run of the tool fails on it.
