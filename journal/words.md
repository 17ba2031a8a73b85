# One meaning for each word

The code had grown a private vocabulary. Some of its words hid things that the field already has names for, and some had several meanings:
`Place` named five types, `Slot` three, and a *witness* could be a block. The [glossary](../ARCHITECTURE.md#glossary) now has the words that stayed.

Earlier entries of this journal keep the words of their day. This table translates them.

| Then | Now | Then | Now |
|---|---|---|---|
| door | submission endpoint | exile | displaced package |
| guest, chosen, colleague | inbound, outbound, persistent | gate, wall | obstacle, outbidding conflict |
| farewell | goodbye reason | keeper | reconciler |
| sweep | pool sync in gossip, scan in the courier, purge in the pool's tables | agenda, patrol, follower | work queue, rechecker, block scanner |
| flight, want | active request, wanted offer | tender | client's package |
| crier, lookout | arrival feed, delivery monitor | chores | background writes |
| islands (the mechanism) | courier fallback | company, lobby | coalescer, accept queue |
| crowd | ranker | roster | confirmed set |
| followers | dependents | `Slot` | `TxSlot`, `PeerSlot`, `RecordSlot` |

Names that others depend on did not change: the wire's bytes, the settings, the metrics (`ferro_door_*`), and the attacks (`door-quotes`, `flight-jam`).
*Parcel* and *vacancy* stayed, because we found no word of the field for them. [A later pass](where-the-lines-went.md#names) has a second table.

A script made the change, so that it could be rehearsed and then applied in minutes. The compiler cannot catch a new name that shadows an old one of the
same type. So in a rehearsal we compared the digests of two simulated runs before and after, and they were equal
(`ferro sim everything` and `ferro sim faults`, each with `--nodes 12 --seed 5 --seconds 8 --tx-per-s 300 --json`).

About 165 comments were rewritten one by one. Most had been shortened until they could not be read alone.
