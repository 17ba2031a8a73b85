# Odd messages, and trials of the redesigns

A request with no question stopped any builder, and no test had sent one. A fixed list of such messages would go out of date with each change of the wire.

So [the generator](../lab/attack/src/oddities.rs) asks the decoder. A kind exists unless it is unknown. A sample grows while it is cut short. A byte is a list's count if a huge number there is too many, and that error gives the list's limit.
The wire then changed in four families, and the generator needed no change. It has to be given a real header and outline, which chance never finds.

A real relay and a real builder get about 900 messages of 52 kinds, on eight kinds of link. The fuzz target `oddities` bends honest messages in the same ways, and signs a builder's again.
Neither has found a crash. The new targets have had only random inputs, with no guidance by coverage: 15,000 for `oddities`, 13,000 for `watches`, 16,000 for `snapshot` and 359,000 for `group_log`.

The test first took three minutes. A node answers four pings in a tick, dials slowly, and calls a stranger twice.

## Trials on real processes

These were scripts against three to six nodes on one crowded machine.

| Part | What was tried | What happened |
|---|---|---|
| TLS and the guide | About 25 mistakes, under load | No record was lost. Five messages misled or were missing, and were reworded. A node with another's certificate still calls itself `ok`, though its gateway does not. |
| Carriers | Unpaid junk, at a carrier and through its neighbour | [A large rescue never arrived](bugs/junk-through-a-node-demotes-its-rescue.md). |
| A relay that starts or wakes | 19 rescues of coins that it had not seen confirm | None was refused. The slowest was at all builders 0.3 s after the start. |
| Gossip | 40 strangers repeat fetches, false sketches, vacancies and false offers, or withhold | No payment took 0.1 s. Repeated fetches drew 23 MB/s, which is about the stated allowances. |
| Previews | A builder withholds transactions, or they or their ids are spoiled | Nodes kept answering. An honest builder waited 22 s, of the 30 that the threat model allows. |
| Snapshots | Four of five peers send false, cut, double or no pieces | The node was ready in 4 to 14 s, with the right coins. |
| Damaged chains | Wipes, damage, full disks, kills and reorganizations of up to nine blocks, against a model | No crash, wrong coin or lost record. [Damaged pieces are found too slowly](bugs/damaged-pieces-are-found-one-at-a-time.md). |

Not tried: taking over another asker's notices, filling a builder's table of askers, and thousands of strangers that ask for a snapshot's pieces.
