# The earlier releases in full

These were the changelog's entries up to 070efa2. Much of what they describe has since been replaced.

## From 33d1d67 to 070efa2

**The disk**

- A node starts, and offers what it has saved, on a full or read-only disk. A full disk frees itself by pruning and as records end, for which the saved packages set 4 MiB and a sixteenth of their size aside. `chain.keep_bytes` also holds while catching up.
- Damaged coins cost no intact block, unless the node has pruned. It makes them again from its own blocks, which needs room for a second ledger. Until it is as high as it was, it answers -28 even if it has nobody to ask.
- `ferro_chain_damaged` and the alert `FerroChainDamaged` show a block that has not come again.
- A node whose disk hangs for 5 s over a package says so in `/health` and in `ferro_saved_failing`. After 30 s over a block, it says so in `ferro_chain_store_failing`.
- A gateway's stream leaves out all events of a node that stays off its tip, and tells `missed` when that tip moves to nodes that never had the last.
- A refill or a restore moves ended records strictly newest first, and with a mark that keeps them out if their bumps do not come. A superseded record becomes `abandoned` if blocks will end its bump first. The ladders that a refill brings climb only once it is over.
- A gateway's stream does not revive an ended package on the word of a node that has yet to hear of the ending.
- The Lightning example takes up a fetch of blocks that failed half way, and makes a refused sweep again. An event that fails is logged, and no longer drops those behind it.
- A gateway asks all its nodes for a block before it says that none has it. While one is down, an unknown or pruned block is -28.
- A backup fails while another to the same file is running. It leaves an empty `FILE.lock`, and refuses a `FILE` that is a link or a pipe.
- `--salvage` refuses the store of another user, and a directory that has none.
- A node whose saved files are deleted, moved or replaced while it runs acknowledges nothing until it is restarted.
- A node refuses a data directory of another network: other builders, or another `block_vbytes`.
- A ladder that climbs on a full disk keeps its rung through a kill. Even a small store sets 1.25 MiB aside for that, a large one a quarter more than above, one with many ladders 512 bytes for each, and empty files named `saved/*.spare` may appear.
- A node that started on a read-only disk saves packages again once that is mounted for writing.
- `--salvage` keeps every intact record even if an earlier try was cut short. The next start ends again whatever an intact record had ended.
- `getpackagestatus` waits for a ladder's climb to be written, for 5 s at most, so that a kill does not take back the rung that it names.
- Ladders meet their deadlines by the headers while the disk holds the tip back.
- A relay whose `chain.keep_bytes` holds fewer than six blocks keeps what four pruned ones spent, in `chain/*.spends`. So it finds a package `conflicted` even if the ancestor that lost was already pruned.
- A relay that starts over does so even if its program was replaced, and obeys a SIGTERM meanwhile.
- Where no builder publishes an address, a network with no ready node waits for every builder too: their relays pass on the tips, in a new message. A relay that names no peer vouches for nothing until a builder has.
- If most builders go on without blocks that a relay has, it offers them the packages and payments that those had confirmed or conflicted. A pruning relay dials a builder for blocks that another is stuck without.
- Payments cross between nodes that `invalidateblock` has kept apart for over 24 blocks, and through relays that nobody has dialled.
- Through a gateway, all pages of `listpackages` come from one node. If that is down or has restarted, a page is -28 or -8: list from the start.
- A gateway's status does not go by the pool of a node that has no peers.
- `ferro net merge` no longer reports a tip that went down when a slow node follows a reorganization at the end of a run.
- A stuck builder gets old blocks through a row of pruning relays, by a signed request that they pass along.
- A pruning relay without a courier starts over only for a branch that a builder, or a peer that it named or chose, has shown. An idle relay notices a pause of a second.
- A node that has woken, or is far behind, answers -28 for as long as the blocks that it lacks are coming, however slow its link.
- A damaged or missing block costs only that block: `/health` says "the chain on the disk is damaged" until a peer has sent it again. If no peer has it, and builders or named nodes that keep every block have gone on without it, the node stops, and fetches their chain at its next start. `invalidateblock` fails, and rules out nothing, while it needs such a block. Damaged coins stop the node at once, and it fetches the chain again. A failed read is tried again.
- The chain has a new format, whose checksums name the store and the commit. Older directories open as they are. An older program cannot go back to them.
- The data directory and the saved packages are private to the node's user. The directory stays locked until the process has exited.
- The key file, the bans and the data directory's name outlast a kill or a power cut.
- An upgrade of the saved packages that failed can be tried again after the older program has run.
- A node that meets a damaged saved package saves no more, and says so in `/health`. It mends damage to what has ended.
- The log of saved packages has a new format, in which no transaction can pass for a record. An older log is rewritten in the background after the first start, once the disk has room, and an older program cannot go back to it.
- A node that meets damaged coins on a read-only disk starts itself again without its chain, and goes on offering what it has saved.
- A package is found `conflicted` after the loss of the chain even if the ancestor that lost was too large to be saved with it. Its record holds the coins that the ancestor spends.
- A chain that cannot be read is deleted only once a peer has sent its first blocks. Until then a builder signs none.
- A gateway's `/health` passes on its nodes' warnings that they cannot save, and `ferro gateway --check` refuses an address that a start would.
- A relay whose clock is ahead drops junk as soon as any other. A wrong clock does not make old blocks pass for a rush, and a clock that is put forward costs a running node's ladders no rung.
- The saved packages keep their reserve on a disk that something else goes on filling, and ladders keep their rungs there. `saved/reserve` may then hold rungs, which an older program ignores.
- `ferro node --salvage` keeps every intact record of a damaged store of saved packages, or of a copy taken under load.
- A builder writes each of its blocks before anyone sees it, and signs none while its disk fails: the call gets error -20. Its blocks leave one synced write later.
- `invalidateblock` is on the disk before it takes effect, as an empty file `chain/HASH.invalid`, and holds when the chain is fetched again.

**Saved packages, backups and the gateway**

- A gateway does not acknowledge a bump that pays too little on the word of a node that has yet to get the package before it.
- A gateway's node that has no peers, or has just come back, no longer turns the others' quote into `success`. It is asked after one of them.
- In a batch's first second, a gateway sends a submission that double-spends an earlier one, or brings its parent, only once that one has been answered.
- A gateway's batch keeps its order when a call must be sent again. For that, a node answers -40 to the calls behind a writer's call that gets -40.
- A large undone family neither stalls a node nor holds up its other records. A conflict is found among 2,560 undone ancestors, and not only 512.
- Ladders climb first after a block, and an undone chain of change comes back promptly whatever its age.
- Just after a block, the reply to a package with many newly confirmed ancestors waits until that block is on the disk.
- After a start, open records are offered before the node goes through those that were settled.
- A record is saved with all its recently confirmed parents, up to 32 KiB, and not only 16.
- While a saved record cannot be read from the disk, `/health` is 503 and nothing more is saved.
- Large ancestors that a reorganization undoes are saved once for all records, within the quota, and a kill no longer loses them. An export has them if they fit in one record, and otherwise names them in `ancestors`. Backups and refills then fetch those with the new `exportancestor`.
- A call that is refused after its write gets -20 at once if its record cannot be deleted. It used to get no reply.
- Without a courier, a ladder learns of a distant pin of up to 192 transactions, and not only 62 (wire revision 2).
- Ladders tell old blocks from new to the millisecond, and whatever the clocks say. Builders write their clock into a block's `nonce`, and nodes ask them and their dialled peers for the time (wire revision 2).
- A ladder that is submitted or repeated at a full relay no longer goes by a price that no quorum of the builders has reported.
- A ladder is no longer refused for a remembered parent that only some of its rungs spend.
- A batch gets the answers that its calls would get one by one, also where they share no coin.
- `sendrawtransaction` that fails with -27 saves nothing.
- A `displaced` event no longer names the package's own members or ancestors in `by`.
- Records are written in format 6, which takes nine bytes more, and an exported record ends in a checksum. Older records and backups are read as they are. An older program reads neither, so upgrade all the nodes behind a gateway, and then the gateway.
- A call ends only the records that it has seen, and no clock has a say. Gateways send the new header `Ferro-Seen`. A bump or repeat of what another gateway, or an earlier run, has saved takes one more round trip. One that [cannot have seen](bugs/unseen-package-stays-open.md) a package no longer ends it.
- Gateways tell each node 25 times a second, by the new `sharemarks`, how far every writer has got. A record takes 17 bytes more for each other recent writer: up to 16, or 128 if a node has been down all that time. A node keeps that news in the file `writers`. A submission's -20 at a gateway, and an unstamped `abandonpackage` at a node behind one, take at least 0.2 s.
- Superseded records stay on disk, idle, so that what they replaced stays replaced. Every record takes 32 bytes more memory. `listpackages` has `superseded`, `after_stamp` and `version`, and digests have changed.
- Ended records have a quota: twice `saved.quota_bytes`. Imports may exceed the quotas, never turn a package into a payment, and can answer `buried`.
- Backups, restores and refills move records of any size, go on behind one that fails, and then say so. A gateway's `/health` tells why a repair fails. A refill lists all that is missing before it copies any.
- A gateway has one tip, and only a node on it answers a read, judges a submission or tells of a confirmation. Reads see what the gateway has acknowledged. Long polls no longer reach the nodes. Nodes have a new method for it, `rememberparent`.
- Replies carry `Ferro-Node`. A gateway takes a node to be down if it lacks that, is listed twice, or is on another network. It refuses a password in a node's `rpc`.
- A gateway that has heard from fewer than half of its nodes since its start answers reads with -28, and submissions, which it still sends, with -20.
- A gateway repeats the event `missed` while refills leave too few nodes to be heard, and tells it when it hears only nodes on an old tip.
- A submission whose parent the nodes on a gateway's tip may have missed waits up to 2 s for their repair, before it gets -28.
- When a node or a gateway has no place for another RPC connection, one of the newer half makes way after 5 s: an idle one or an upload gets status 408, a long poll is answered early, an event stream is closed, and the rest of a batch is not run.
- Requests of up to 2 MiB no longer wait for longer ones, at a node or a gateway. That takes up to 64 MiB more. An upload or a long poll that has had its room for 5 s may have to make way for another.
- `ferro packages` waits up to 20 s for a node that is not ready, so a short stall no longer ends a backup or a restore. A backup fails if its node restarts meanwhile.
- A gateway reads no pool from a node that is still offering its saved records, which `getblockchaininfo` counts as `unjudged`. It waits for a node whose pool has taken the acknowledged changes, and asks another for a block that one has pruned.
- While one node behind a gateway is down and the others have restarted together, their ladders wait up to two minutes for it before they climb. A restart begins that wait anew.
- A node that was cut off or paused, and comes back to none but restarted ones, waits so too at a gateway that carried no change meanwhile. That gateway then answers reads of the pool with -28 until the last node is back.
- `abandonpackage` no longer misses a package beside one that was repeated through 256 restarts.
- Run a gateway beside each node too, with the new `deploy/ferro-gateway.service`, so that news of a bump or an abandonment does not depend on the wallet's.
- A gateway answers reads of the pool and listings of saved packages with -28 while one node is down and the others have restarted together, or have not been compared with it. Nodes remember that comparison for it, by the new `notecomplete`. Its refills get on even if starved nodes keep missing probes.
- A gateway's nodes are refilled from each other if the disk of the only refilled one hangs.
- While a node is being refilled, or if `copies` is no majority, a gateway waits up to `patience_ms` for further nodes before it acknowledges.
- A gateway's status is sure only if enough nodes agree on it, so more have `may_be_stale`.
- A gateway does not call a displaced transaction pooled because a node without peers still holds it.
- A gateway's status also has `may_be_stale` while the nodes differ on whether the package is pooled, or on its rung.
- A gateway answers -28, and not null or -5, for a saved transaction that one pool has refused while another node holds it or is down.
- A node that has had a gateway climbs no old ladder after a start or a pause until the gateway calls the new `setrefilled`, or the deadline is near. Delete the file `gateway` in its data directory to retire a gateway.
- Behind a gateway, a ladder outbids a rival that its own wallet has signed only after `setrefilled`, or near its deadline. Once in a block it waits up to 2 s for a rival that a builder names.
- Nodes behind a gateway tell each other of a ladder's end through the builders, in two new messages. So builders learn which nodes share a gateway. A node that the gateway cannot reach then stops climbing, until `setrefilled` or near the deadline.
- A ladder's events have `children`, and `/events?txid=` follows a ladder by any rung.

**Starting, and following the chain**

- A node [answers -28 until a ready builder or peer confirms its tip](../docs/operating.md#starting), and says why, also in `reason` of `/health`. No timer ends that. **A new network, or one that was all down, needs every builder and every node that they name.** If one is gone, call the new `assumeready` on a builder.
- A node is unready again after a pause (10 s at most) and while it fetches a long chain. Calls wait up to 3 s for that to end. A start takes up to 8 s longer while a peer is silent.
- A node that was not away stays ready through a rush of up to twelve blocks that have just been made, for a minute. One whose clock is over 10 s fast does not.
- A restarted relay offers its confirmed rescues once to builders that are on a rival branch.
- A node that is short of CPU fetches only the best of what gossip offers, and sends a payment by courier up to 4 s sooner. Once its tip has trailed for 30 s, blocks are validated without `job_niceness`.
- On a slow disk, looks at old records and the judging of peers' packages give way to other work after each 20 ms of waiting.
- A builder tells couriers its tip, in a new message. A node that gets no blocks gives an outbound slot to a builder or a bootstrap node, unless it has `outbound = 0`.
- A builder's first block after a start or a pause waits until its peers' pools are read down to a block's worth, for 30 s at most. It waits 6 s, not 60, for blocks that nobody serves.
- A pruning relay fetches old blocks again for a builder that is stuck without them, in up to 256 MiB of memory. It starts over only for a branch that two builders follow, or half of those that its courier reaches.
- `net up` with 25 or more builders no longer waits for each to fill its outbound slots, which could take longer than it allowed.
- A read that pruning overtakes gets error -1, like any of a pruned block, and not -20.
- A block dated after 2096 is invalid, unless it is one second past the median time.

**Ladders and prices**

- The going price needs reports from more than half of the published builders, and a report lasts as long as its link. With the courier on and too few builders in reach, a ladder climbs for blocks, refusals and its deadline, but not for the price.
- Without a courier, a ladder climbs only to a price that the blocks of two builders have reached.
- `submitladder` succeeds at any node once a rung has confirmed, as `submitpackage` does. A repeat mends the witnesses of an imported ladder, and a forged rung is skipped.
- A rung that one builder names is a request like any quote. No repeat, import or restart gives a lone builder another halfway.
- Blocks that are older than a ladder, or that are fetched again, cost it no rung. This goes by timestamps, so keep a node's clock right. A ladder's `saved` event may have `ahead_of`, and its note on disk takes up to 100 bytes more.
- A node that refuses an express package sends back all its conflicts, and not only the first. An older wallet's node ignores an answer that has unrelated ones.
- A ladder near its deadline goes ahead of all other records, and a stop writes its rung.
- The status of a `waiting` package that beats the going price has no `shortfall_sat`.

**The pool, and limits**

- No forged witness can enter the pool after a drain, and a package that has drained the pool is never refused.
- A node sends only transactions that it has verified, and none with dust. An imported record waits until its coins are known here.
- A reorganization ends promptly whatever is submitted meanwhile.
- A reorganization of over 512 blocks or 1 GiB shows no tip in between, and returns what is final on the new chain. The node answers -28 until it is over.
- What a crowded relay dropped as junk must pay for all that it replaces, however long it waits. A rescue that was taken for junk is carried on to the builders when its pin goes.
- A displaced package is no longer forgotten for being retried in vain. A fee bump's victim can come back if a reorganization makes the bump's lock time unmet.
- `generateblock` validates a block that it is not to submit.
- `coinbasevalue` is at most 21,000,000 coins, and a template has fewer than 2²¹ transactions.
- A record has at most 512 transactions, 8 MiB and 160,000 inputs over all its rungs. A larger call or import is refused, before any signature is verified.
- One answer is at most 512 MiB, and all large replies together 2 GiB, at a gateway too. Beyond that a call gets error -1. A client that takes nothing for five minutes is dropped, and so is one that is 5 s into its reply when another finds no room.
- A peer whose link broke can take back only its own outbound slot, and one address can no longer fill a list of contacts.

**Delivery and receipts**

- The wire has revision 2, and nodes of every revision [work together](runs/mixed.md). Upgrade the builders first: a new node that hears no two builders of revision 1 or later sends every payment by courier, and it misses the loss of a payment at a builder before revision 2 unless it reads that one's summaries.
- The courier checks each open package at each builder every three seconds, and offers again what is lacking. An answer that is not kept true expires after 12 s. With a package open at each of 12,000 nodes, that takes about a tenth of a builder's core.
- A `sendrawtransaction` is watched until it is settled, and goes by courier whenever nothing shows that the builders hold it, or one of them lacks it (two, of 30 or more). So the builders learn the source of every payment that is open when its node restarts or is cut off, unless `courier.when_gossip_fails` is off.
- When a builder lacks more payments than may go by courier beside gossip, the best go first, and the oldest too. They go only to the builders that have not shown them.
- Couriers no longer offer a builder what it has just confirmed, and a block whose missing transactions are large comes in fewer round trips and page by page.
- A builder stays in `refusing` although the node has thousands of better packages, for up to about 1 MB of refused ones.
- A node reads the summaries of every builder that has under 128 subscribers, at about 9 kB a second each at peak. Other builders name those that they gossip with. That takes two courier messages of wire revision 2.
- Builders can learn the source of a `sendrawtransaction` more easily. Any two, or one of fewer than 30, bring it by courier by saying that they lack it. And if they have not shown it in about 3 s, its rank shows to a builder or an outbound peer that says that it is behind.
- A courier that a flooded builder reads slowly asks before it offers, and so keeps up. On such a link a rescue can take one round trip more.
- A courier keeps its checks from queueing in front of a rescue, and asks before it offers a burst of payments. Those can take two round trips more.
- A node keeps its receipts when it has more packages than a builder can watch, or when strangers hold the watches. With over 2,048 it reads every builder's summaries for that.
- While `courier.when_gossip_fails` is on, a node keeps links open for good to three builders, and to any that those do not gossip with, whatever `courier.warm_from_start` says.
- For a confirmed package, `holding` counts only the builders whose tip has the block. Builders of revision 0 name no tip.
- In a network of over eight builders, links that no package waits for are dialled at random times, over 16 s for 40 builders. A rescue in those seconds waits for a handshake.
- When a block makes room in a full pool, the node fetches from its neighbours all that it had turned away. That costs each link at least one page of offers for each such block.
- Without a courier, a saved package or payment that a block left out although it outbid it is sent along the whole route again. That shows the route roughly where a payment came from.
- A node that cannot fetch all that a link offers says so, and is offered what came by a quiet way, so a trickle of dearer junk no longer holds a payment. The wire gains two messages for that. An outbound peer can learn from them which payments are probably a quiet node's own.
- Payments cross by gossip between nodes that `invalidateblock` keeps on different branches, for up to 24 blocks. A node stores those blocks.
- A full relay no longer fetches all of a neighbour's larger pool only to refuse it.
- A peer's package gets the verdict that a wallet's gets, however many clusters it touches. A full pool takes as much of a gossiped package as fits.
- A parent that pays for itself reaches a full node that has refused it together with its child by express.
- Gossip brings a child again once a sibling has paid for its parent, gives a builder a light package whole, and after each block repeats 64 records in turn beside the best 64.
- A builder takes a courier's lighter witness in place of a heavier twin, without a fee and without relaying it.

**Operating**

- An IP address in `addnode` or `bootstrap` is dialled even if a file gives that node a host name.
- `ferro net up` starts networks of many builders and few relays.
- `/health` is 503 with a full quota, with no gossip link, and when a tip from the future has not moved for ten intervals. Install the new
  `deploy/alerts.yml`, which needs `ferro_saved_failing`, `ferro_courier_wanted_links` and `ferro_chain_tip_age_seconds`.
- A log that nobody reads no longer stops a node or a gateway, and SIGHUP is ignored.
- Under a limit of about 25,500 open files, fewer unproven callers may wait on either port, so that they cannot take the disk's files.
- `gossip.tick_ms` may be at most 500. A node with more in its file does not start.
- **The LDK example** no longer holds back every package behind one that is in doubt, and turns the fee cap off. If you copied `ferro.rs`, copy it again.

## From e160449 to 33d1d67

**Upgrading**

- Saved packages move to a new format at the first start, which needs room for a second copy. An older program then refuses the directory.
- New blocks take a quarter less disk. An older chain is read as it is. An older program takes the new format for damage, and fetches the chain again.
- The setting `pool.floor_halving` is now `pool.falling_floor`. `courier.door_ms_per_s`, `rpc.gather_ms` and the metric `ferro_door_queued_total` are gone.
- `cargo build --release --no-default-features` makes a program without the lab. It refuses the [settings that switch off a
  defence](../docs/security.md#switching-a-defence-off). The default build logs a warning for each.
- Release builds stop on an arithmetic overflow, and carry line tables. Those make the file five times as large, and `strip` removes them.
- Release builds are guided by a recorded profile, and use about a tenth less CPU. Delete `target/release` once to get that.
- A courier with no packages pings after 75 s, not 15, so it can count a builder that has vanished without a word as linked for 80 s.
- `ferro watchtower`, which is a benchmark, is now `ferro bench-saved`.
- `gather_ms` is now 100, and also applies to builders and to lone payments, whose replies can take that much longer at a busy node.
- A pruned node that has saved packages keeps up to 144 blocks, whatever `chain.keep_blocks` says.
- Long transactions are stored with their ids, so serving a block from the disk costs less. A relay saves a block at a low priority.
- `chain.keep_bytes` bounds a relay's blocks in any case, down to the last two. A pruned node that a reorganization leaves behind
  now restarts itself and fetches the chain again. It used to stay on its old branch.
- The files of the chain's index have random numbers.
- The wire only gained messages, so nodes can be upgraded one at a time. Two upgraded nodes send each other
  transactions in a [compact form](../docs/wire.md#compact-transactions).
- A node that is short of CPU asks for less, best first, and gives less of its time to links that have brought no fees.
- `job_niceness` is now 10, and a builder ignores it. While all cores are busy, a relay passes on payments before it validates blocks.
- A node that is behind verifies a block's signatures on up to eight threads.
- Strangers can no longer make a node queue requests without end, which took 40 MiB of memory a second.
- A node that depends on few honest links has them send packages unasked, and during a flood offers carry a rank in place of a feerate.
- A `sendrawtransaction` that gossip fails to deliver now goes by courier from any relay, also after an eviction or while it is displaced, and until a builder holds it.
- A package that a builder refused under its floor is offered again as soon as that builder reports a floor which it beats.
- A flood of orphans no longer keeps back a package whose parent the next node lacks.
- `ferro throughput` fails if a sink never gets something that is over the floor.

**Saved packages**

- A record is kept for 144 blocks after it is settled, and 24 for a confirmed `sendrawtransaction`. Eviction never ends one.
- A bump ends an earlier record only if it pays more, and whatever the chain has made of either. Changes carry stamps, and abandonments are kept.
- Waiting records live on disk, under a quota, and the files give space back.
- A ladder no longer pays a rung for a builder's pool that is still refilling after a restart, or for a block that its node had missed.
- New: `listpackages`, `importpackage`, `getpackagedigests`, `builders.asked`, `ferro_saved_bytes`, and in events the rival's raw transactions and `ahead_of`.
- New: `ferro gateway`, for one address in front of several nodes, and `ferro packages backup` and `restore`.

**Prices**

- The floor falls to each block's price, and no longer halves.
- Builders report their prices. A package that beats them is saved and sent on even if this node's pool is too full for it.
- After a reorganization that overfills a relay's pool, it goes on saving and sending what paid enough before.
- A transaction that a full cluster lost comes back at once if there is room for it after all, and not at the next block.
- A parent that `sendrawtransaction` refused for its fee is judged again with the child that follows.
- `estimatesmartfee` goes by recent blocks and the builders' reports.

**Peers**

- A courier that has brought a builder fees keeps its place before strangers when it dials again, and keeps a slow link until the next is up.
- All that peers send is metered, and served fairly among them. No real signature is verified on the main loop.
- A payment that gossip has not brought to the builders in 7.5 s goes by courier, which shows them where it came from.
  `courier.when_gossip_fails = false` forbids that.
- After a partition, the courier also brings the builders what has confirmed on its own side only, and a rival branch crosses each link once.
  Pools are compared at once, even if one side is a few blocks ahead.
- A builder that was paused for over a second asks its peers for their best again before it makes a block from its pool. That takes one to two seconds, and up to eight if most of them are slow.
- A courier dials again when a builder has been silent about a new package for a second, and no longer after 15.
- A deep reorganization takes a relay a third less memory: only what its pool has room for returns.

**Clients**

- A template is sent while it is being written. `transactions` is now its last field.
- A connection that sends no request within 2 s gets status 408 and is closed. Its request can safely be sent again.
- New: `waitfornewblock`, `getchaintips`, `decoderawtransaction`, `getindexinfo`, and spends in recent blocks for `gettxspendingprevout`.
- New: `addnode`, `getaddednodeinfo`, `disconnectnode`, `setban`, `listbanned` and `clearbanned`, and the setting `peers.addnode`.
- Peers and builders may be given by host name, and can move without anyone restarting.
- New: `ferro faucet`. A node warns when a client fetches a raw block of over 4 MB, at which ldk-node stops.
- `rpc.wallet_auth` is a password that cannot stop the node, move its tip or cut its links.

**Measuring**

- `ferro bench --hostile` is the main benchmark. `ferro faults` and `ferro check` judge lateness with one excuse only.
- `ferro net load --hostile` plays that benchmark on many hosts. `ferro net merge` shows costs by the minute, and accounts for every acknowledged transaction.
