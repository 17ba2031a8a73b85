# Journal

Read an entry to learn why a part of ferro is as it is. Each gives the problem, the options with their measurements, and what we guessed wrong. An entry describes its own day, so go to [the manual](../README.md#pages) for today's behaviour. [Words](words.md) translates the older entries' names.

The decisions that still hold come first, and a note in italics marks any part that has since changed. [Investigations](#investigations) and [replaced decisions](#replaced-decisions) follow. The journal also keeps [each known bug](bugs/README.md), [the earliest bugs](bugs.md), [every run](runs/README.md) and [the old changelog](earlier-changes.md).

For the design as a whole, start with [courier](courier.md), [carriers](carriers.md), [one look](saved-convergence.md), [heartbeats](heartbeats.md), [one log](one-log.md) and [the scheduler](scheduler.md).

## Decisions that still hold

### Delivery to the builders

| Entry | What was decided |
|---|---|
| [Carriers](carriers.md) | Any node carries a neighbour's parcel, builders sign for it, and one loop at its source retries. |
| [One loop](one-loop.md) | A builder vouches for all its receipts at once, the courier and carriers share one ledger, and carriers copy only what pays. |
| [One receipt for a payment](summaries.md) | The builder that a payment enters by sums up the others' answers, and four witnesses check that. Whoever looks gets all receipts. |
| [Late payments](late-payments.md) | Builders read each other's payments among the rescues, which made both late. Payments now have their own share, the best go first, and renewals last. |
| [A herd on a shared host](shared-hosts.md) | Gossip has its own verifiers. Where nodes share a host, each has one, at low priority. Holding gossip back lost. |
| [Two shifts](shifts.md) | On a shared host a relay's main loop runs at low priority, and changes threads while wallets submit. Pacing by the wait for cores lost. |
| [An operator's share of a host](operators-share.md) | A herd's profile is flat, so its thread got more of a core. Blocks' jobs had kept the foreground's priority. `SCHED_IDLE` lost. |
| [52 relays in 32 GB](crowded-memory.md) | The disk was slow because the heaps left no room to cache coins. Lookups read nothing ahead. Giving memory back sooner lost. |
| [Outside gossip and the pool](outside-the-pool.md) | Packets and fresh memory are what the kernel spends on. A batch is encoded once, coins are prefetched in stages, and no signature is verified twice. |
| [Cold coins](cold-coins.md) | The benchmarks spend confirmed coins, and other threads read them ahead: always for a batch of calls, and for peers while the disk is slow. |
| [Builders pass a herd on](herds-passed-on.md) | Gossip brought a herd last. Each stripe now enters by two builders, who push it to the rest as rescues. |
| [A builder that returns](returning-builders.md) | After a cut, its fellows push the rescues that it has missed. Payments are left to the block and to pool sync. |
| [An operator short of CPU](starved-operators.md) | A large herd stays off the carriers, and its questions wait until it is saved. What else its main thread does is flat. |
| [Herds](herds.md) | When thousands of channels close at once, offers and receipts go in batches, and a builder that keeps up is not asked again. |
| [Courier](courier.md) | A wallet's package also goes straight to the builders, whose receipts drive its ladder. *[One loop](one-loop.md) now keeps its receipts true.* |
| [Heartbeats](heartbeats.md) | Builders sign their tips and prices over the askers' nonces. That one word gives freshness, readiness, the going price and a ladder's count of blocks. |
| [Standing](standing.md) | One function says how a tip stands to the builders' tips, and a property judges it against the true chain. |
| [A full builder sheds all but rescues](full-builders.md) | Slow builders made rescues late, and a third of their packets had nothing to do with the traffic. They now know within two seconds, and say so. |
| [A builder that is short says so](short-builders.md) | Builders that lacked CPU fell minutes behind, and stayed so. Their fellows now give them every rescue in batches, and they pull or drop all else. |
| [A builder's loop and links](builders-loop.md) | Links are looked up by hash, and messages taken in runs. Writes cannot be batched, and resting the links' thread would delay rescues. |
| [What a short builder spends its time on](short-builders-pulling.md) | Its fellows' batches were read behind every courier, and junk was judged among the rescues. Both are cured. Its payments are still late. |
| [A builder behind a narrow network](narrow-builders.md) | A short queue drops packets and delays no heartbeat, so the builder asks the kernel. It then stops its feed, and fetches only what fits. |
| [A real builder with 9,600 couriers](crowded-builder.md) | It holds them with a third of a core, and takes 18 s to get them back. |
| [Only first copies fan out](retries.md) | Six slow builders took the other 34 down, with every node inside its budgets. Retries now enter by one builder, and spare those whose heartbeats come late. |
| [A silent builder is sent less](silent-builders.md) | Dials and retries that never backed off kept a builder down after one pause. *[One schedule](retries.md) has replaced its rules for retries.* |
| [A ladder waits behind its own node's ladders](own-ladders.md) | A node's ladders bid each other to the top, and no rule of superseding could stop that. |
| [What a member sends its leader, and what it shows the network](notes-and-restraint.md) | A member's requests take turns behind Raft's messages, and it shows nothing that its group may have ended. |
| [Stamps and tombstones for armed records and watches](stamped-rows.md) | Armings, watches and their removals have a place in the order of calls, and leave tombstones. |
| [Suspected bugs and eased checks](suspects.md) | The verdict on each. |
| [Leads](leads.md) | What the independent tests since 5c6418f6 have seen or read, and left. |
| [Dialling again](dialling-again.md) | A new link lost its courier's credit, and could not earn more. Credit now belongs to the identity, a pass shows it early, and a slow link is kept until the next is up. |
| [Fallen floors](fallen-floors.md) | A refused parcel is offered again when the builder reports a floor that it beats, and not only when its turn comes after a block. |
| [Idle couriers](idle-couriers.md) | A builder's reports show that it lives, so its 12,000 courier links are seldom pinged. *[Heartbeats](heartbeats.md) replaced the reports.* |
| [Attacking the courier afresh](attacking-the-courier.md) | Others chose when an honest link was paused, and small packages could be dear. Senders are told to hold back, and packages rank by what they touch. |
| [Ties](ties.md) | A rival branch of equal work is fetched, and what only it has confirmed goes into the pool. |
| [Healing](healing.md) | After a partition the time went to our own sweeps, and to orphans. Ties at peak still have little margin. |
| [Crossing once](crossing-once.md) | After a partition the courier brings what confirmed on one side, a branch crosses each link once, and builders go first. |

### Saved packages and ladders

| Entry | What was decided |
|---|---|
| [Submission and return](saved-packages.md) | Disk first and pool second. States are worked out, not stored, and a package wakes when its obstacle goes. |
| [One look](saved-convergence.md) | One function makes a record what it should be, and all news only says which record. Waiting and settled records live on the disk. |
| [Superseding](superseding.md) | The shared coins cancel, so the rule needs only the two calls, and settled records take part. *[Remainders](remainders.md) now keep the members that are not beaten.* |
| [Batches](batches.md) | A call that rests on something outside the pool is looked at again when it is decided. Random batches are compared with single calls. |
| [The same wish](wishes.md) | A submission is known by its childless transactions, and one function says what a repeat keeps. No cap on superseded records decides an answer. |
| [Hints](hints.md) | A match in the index may only wake a record. Tests run with tags of four bits. |
| [When a firing is told](firings.md) | The network gets a firing at once, and a client once it is durable. A disarming leaves what was told sooner. |
| [Whose refused parent it is](pairing.md) | Each owner has its own memory of refused parents, and the fullest makes room. A remembered witness leaves no child worse off. |
| [Remainders](remainders.md) | A bump ends only what it beats, and the rest of the package is saved again as records of its own. Strangers' records stand apart. |
| [A ledger of facts](ledger.md) | One pure function was to derive every ending. It stops as the tests' oracle, since few bugs are of the kind that it prevents. |
| [Removals of armed records](removals.md) | Only the removal is stored, and each member works out which rows and firings it ends. |
| [A record can be `unknown`](unknown-state.md) | A node that lacks an ancestor says so, and keeps nothing that only helped it guess. |
| [Lineage](lineage.md) | Sharing ancestors between records saved two fifths of the disk, and gave eight ways to a wrong answer. Each keeps its own copy. |
| [Watching and arming](watching.md) | Both are rows of one compact table. Each member finds spends for itself, a cursor is a block and a serial, and firing is a move. |
| [Firing](firing.md) | An armed record is offered before it is written, and ends no other. |
| [Present parents](present-parents.md) | An armed record asks the pool about each absent parent itself, and keeps the ancestors that were pooled when it was armed. |
| [Segments](saved-segments.md) | That log grew to be the whole store: it can be read on a full disk, gives space back, and tells damage from a torn write. |
| [A store knows that it is incomplete](incomplete-store.md) | A start salvages by itself. A file beside the store finds a loss, and the node then denies nothing. |
| [What one damaged place may cost](damage.md) | Endings are kept twice, and only what came before the last damaged byte is doubted. |
| [A witness beside the key](witness.md) | It shows an old or empty data directory, alone or in a group, and no restore clears the mark. |
| [Salvage without an operator](salvage-without-an-operator.md) | A running node writes damaged records again from memory, and no unreadable file or old format ends a start. |
| [A backup of one moment](backup-of-one-moment.md) | A copy of two indexes is a snapshot, since the store overwrites nothing. |
| [When one copy includes another](runs-of-a-store.md) | Positions cannot tell an old directory from a new one, and names that each start draws can. |
| [Taking memory and time before they are spent](turns.md) | A caller waits while it holds only its request, and strangers wait only for each other. |
| [Endings](endings.md) | Deleting old records held rescues up for half a second, from the 25th minute on. The benchmark was too short to see it. |
| [Memory for records](memory-for-records.md) | The hour's growth was the load moving wallets. Evicted records did leak, and a waiting package now takes 206 bytes. |
| [One rule for ladders](one-rule-for-ladders.md) | A pure function picks the rung, for a goal that can be a commitment. Old ladders keep the rung as theirs. |
| [Overpaying ladders](overpaying-ladders.md) | One of the model's four reports was a builder's half refilled pool, and three were the model's own blindness. |

### Groups and gateways

| Entry | What was decided |
|---|---|
| [A group has one level](group-level.md) | It rises once all members are heard to read the next, and never falls. |
| [What a member does without a leader](without-a-leader.md) | A gateway brings it the commits. It outbids a rival by most builders' quotes, and yields to its wallet's key. |
| [One log](one-log.md) | A group shares one Raft log. Every start is suspect, and five members need more than three do to forget a dead run's promises. |
| [Entries](entries.md) | An entry is a call's effects. The leader pools a package as it proposes it, and whatever is not in the log is parked. |
| [The router](router.md) | A gateway finds the leader, parks what has no verdict, and never lets a retry take effect twice. |

### The pool

| Entry | What was decided |
|---|---|
| [Linearizer](linearizer.md) | A spanning forest, which has a valid order after every step, under a work budget and a secret seed. |
| [Replacement rule](replacement-rule.md) | A replacement pays for its bytes on the wire, and a refusal for fee quotes the exact price. |
| [Witness swap](witness-swap.md) | A lighter witness is a replacement, and each way of judging it is staged whole. |
| [Standard outputs](standard-outputs.md) | Every kind of address can be spent, a guess at a signature's cost is never too low, and dust and rates follow Core. |
| [Floor](floor.md) | It is an exact fraction, and falls to each block's price. Halving made every byte cross the network twice. |
| [Going price](going-price.md) | A wallet's package is judged by the builders' word, relays drop what blocks pass over, and free relay is held to a rate. |
| [Estimates](estimates.md) | The margin is a depth in recent blocks, calibrated on their history, and never a relay's own pool. |
| [Restoration](restoration.md) | A displaced package is tried again when the price of getting in falls, and pays for waking in vain. |
| [The pool's memory](pool-memory.md) | Raw bodies shared with blocks and gossip, entries in pages, and no cluster for a lone transaction. *[Lookup tables](pool-lookup.md) replaced its tables.* |
| [Lookup tables](pool-lookup.md) | Ordered tables of one word an entry, which can be prefetched. Gossip searches the pool's and keeps no copy. |
| [A relay's memory](relay-memory.md) | Where each MiB is with a full pool, and what was cut. A relay with many wallets still misses the goal. |

### Gossip

| Entry | What was decided |
|---|---|
| [Slow gossip](slow-gossip.md) | Links take turns at one log, one window follows the link and the intake, and ranks, shortlists and the request tracker are gone. |
| [The wire's version](wire-version.md) | It rose once more. From here on a greeting names features, and heartbeats can gain signed fields. |
| [The feed](feed.md) | A relay follows one peer's batches, and its other peers audit that. |
| [Sketches](sketches.md) | Pool sync sends digests of what a node holds, so that only the difference is offered. |
| [Overdue offers](overdue-offers.md) | Fed relays offer each other only what may not reach a builder, within one budget, and a starved one does less. |
| [Sparing sync](sparing-sync.md) | A relay that has a feed, or no time, spends little on pool sync, and nobody sketches for a peer at another height. |
| [Which relay](relay-design.md) | Announce to every link every 100 ms and push only a wallet's own packages, after building the alternatives. *[Slow gossip](slow-gossip.md) replaced that pace, and [carriers](carriers.md) the pushing.* |
| [Gossip](gossip.md) | Offer the child under a six-byte name, let the sender attach its parents, and repair by sweeps. *[Sketches](sketches.md) replaced the sweeps.* |
| [Compact transactions](compact-transactions.md) | Bytes are saved in the transactions' encoding, since every link must keep carrying offers. |
| [Vacancies](vacancies.md) | A pool remembers who won, not who lost, and asks for the loser when the winner leaves. |
| [Eager relay](eager-relay.md) | A link that a node depends on skips the tick, the offer and the request, so one honest peer is enough at 1,000 nodes. *Since [slow gossip](slow-gossip.md), only a node that cannot count on receipts does this.* |
| [Overload](overload.md) | Windows follow the delay, so that the queue forms where the best goes first. |
| [Attacking gossip](attacking-gossip.md) | Six ways to delay a rescue are closed, mostly by filing a note under all that it depends on. Two more are narrowed, and three remain. *[Slow gossip](slow-gossip.md) replaced much of that code.* |

### Links and hostile peers

| Entry | What was decided |
|---|---|
| [Wire, version 2](wire-2.md) | The messages have a crate of their own and a kind each, other versions are refused, and a pass works once. |
| [Transport](transport.md) | libp2p's Noise without its swarm, and two lanes of our own instead of yamux. *[Our own code](metering-links.md) replaced libp2p's, and there are now [four lanes](read-ahead.md).* |
| [Discovery](discovery.md) | Address messages of our own instead of Kademlia, and a graph without hubs. |
| [Metering links](metering-links.md) | Each link's time is measured and shared out by class, and Noise's records are read by our own code. |
| [One way in](intake.md) | One intake judges every remote package, counts its work, and leaves signatures to jobs. |
| [Ranking strangers](ranking-strangers.md) | Least debt plus size, by turns with longest unserved. Fees and coins are free to claim. |

### The chain

| Entry | What was decided |
|---|---|
| [Blocks](block-relay.md) | A block is pulled in pages that its header proves, so any peer can take over at any point. |
| [Previews](previews.md) | Signed short ids and checked pages travel ahead of a block, and builders are served first. The goals for a crowded host, CPU and memory are missed. |
| [Blocks at scale](blocks-at-scale.md) | A block is matched against the feed's backlog, a near tip does not give way, and a rival branch takes the short way into the pool. |
| [Snapshots](snapshots.md) | Builders sign the coins, as layers that grow by a block at a time. That one thing starts a new node, mends a damaged one, and carries a chain across pruned relays. |
| [Few blocks](few-blocks.md) | A relay may bound the blocks that it keeps in bytes. *[Snapshots](snapshots.md) replaced its starting over.* |
| [Connecting a block](block-connection.md) | The tip moves first and the disk follows, with no undo data. |
| [Coins](chain-store.md) | A ledger and sorted runs of our own, measured against general stores. |
| [Naming coins](naming-coins.md) | New ledgers use SipHash. Old ones hold no txids, so they keep XXH3. |
| [Writing a block once](block-bytes.md) | Its outputs are only in the ledger, and a young coin is found with one read of the disk. |
| [A new tip](tip-change.md) | Only the pool moves with the tip. The rest catches up in slices, so a rescue does not wait for it. |
| [Preparing a tip](prepared-tips.md) | The pool works out its next state in slices beside the old tip, and switches in one short step. |
| [What a block costs](block-cost.md) | It was mostly waiting for memory. Writing at a pace would save 20 ms, so we do not. |
| [Judging once](judge-once.md) | A verdict waits for its signatures, and a block takes the word of a pool on its parent. Both gained less than their goals. |
| [Crowded blocks](crowded-blocks.md) | Long transactions are stored with their ids, and saving gives way to validating. |
| [Catching up with a block](catching-up.md) | Signatures on several threads, and pools that fill again. Faster fetching did not help the hostile benchmark, whose gate passed once in nine runs. |
| [Six blocks undone](deep-reorganizations.md) | A relay holds its price for wallets, takes back only the best, and never decodes all the blocks at once. |
| [Undoing blocks](undoing-blocks.md) | Short ones stay in memory and are decoded once, and a new branch keeps their verified witnesses. That saves over a quarter. |
| [Tracing a switch](tracing-a-switch.md) | The benchmark keeps what traces a slow package. No undone block is read on the main loop, and no block is listed twice. The rest of the tail is mostly a lack of cores. |
| [Waiting builders](waiting-builders.md) | Every pause makes a builder ask its peers again, and a courier replaces a silent link. Gossip alone can still be outrun. |

### The process

| Entry | What was decided |
|---|---|
| [Main loop](main-loop.md) | One thread owns the node and its links, gathers messages before waking, and allocates with mimalloc. |
| [The scheduler](scheduler.md) | Classes of work share the main thread by weight. A thread for the links would cost a calm relay 39%, so only a busy node gets one. |
| [Questions and revivals](questions-and-revivals.md) | Reads wait behind the chain's slices, and a revived rescue for its own node's switch. Questions now have their own class. Revived rescues are offered as soon as the header comes. |
| [Reading ahead](read-ahead.md) | Rescues and blocks have lanes that are read past a link's gossip. A relay is ready once most builders confirm its tip. |
| [Resting](resting.md) | A calm relay takes one turn for each tick, payments join it, and builders nap. Longer ticks gain nothing. *[The scheduler](scheduler.md) replaced the naps.* |
| [Cold caches](cold-caches.md) | A relay pays for each turn, so it reads ordinary gossip twice a tick, and sooner only for blocks and rescues. *It now does so [once a tick](resting.md).* |
| [Below gossip](below-gossip.md) | What a transaction costs a fed relay: AES-GCM and larger writes on links, and a short way into the pool. Staged reads of coins and a block in one walk do not pay. |
| [Sixteen at a time](sixteen-at-a-time.md) | The ids of a message's transactions, and the keys of a group of payments, are hashed in vectors. |
| [The pool as a log](pool-as-a-log.md) | A profile of a dense relay by stage, the pieces of the model that paid, and why the rest was not built. |
| [Signatures in batches](batched-signatures.md) | A library's multi-multiplication gains a third at best in batches of our size, so each signature is still checked alone. |
| [Payments together](payments-together.md) | Lone payments from several wallets share a trip to the main loop and a sync, and leave in time for the tick. |
| [Signatures](signatures-off-the-main-loop.md) | Costly ones are checked by a job, between a dry run and the real submission. |
| [A recorded profile](profile-guided.md) | Release builds are guided by one, which is in the repository and takes about a tenth off a node's CPU. |
| [Release checks](release-checks.md) | Overflow checks and line tables are on, since each costs under 1% of instructions. |

### Clients and operators

| Entry | What was decided |
|---|---|
| [JSON-RPC](rpc-envelope.md) | An envelope of our own, because existing wallets' clients are not strict JSON-RPC 2.0. |
| [Closed calls](closed-calls.md) | A silent connection is told 408 before it is closed, and a stall of the node's own is not held against it. |
| [Reading the whole pool](rpc-snapshots.md) | Copy it in slices, and copy again what changed meanwhile. |
| [Roles](roles.md) | Each method names who may call it, and a server in between lowers its role by a header. |
| [TLS](tls.md) | One port with `rustls`, certificates that follow their files, and no clear text off loopback unasked. |
| [`ferro status`](status.md) | The server gathers the figures in one method, and the disk's days come from the latest blocks. |
| [What is at risk](at-risk.md) | Reconciliations keep an index by bid and by deadline, through which the price and the tip move. |
| [Accounts](accounts.md) | Everything saved has an owner, and each call brings its account from the server that has the passwords. |
| [Charging accounts](charges.md) | One function charges a call for what it adds, and what cannot be refused is trimmed from the owner that has too much. |
| [Held closes](held-closes.md) | A store that may be out of date publishes no close until its wallet or its operator says so. |
| [Slots](slots.md) | A higher sequence ends the lower in one entry, and only a confirmed leader fires a record that has one. |
| [Dashboard](dashboard.md) | It has routes of its own that do bounded work in a turn, instead of using the RPC. |
| [The Electrum server](electrum.md) | One moment of chain and pool or an error, turns by address, and subscribers told from memory. |
| [Running an Electrum server](electrum-operating.md) | The operator's wallets have a listener with its own limits and role, and health is asked of the node. |
| [Electrum 1.7](electrum-outpoints.md) | An output is followed through its script, so the index has no new rows. |
| [The commit in a version](version.md) | Only the last crate knows it, and tells the others as it starts. |
| [The Electrum index](electrum-index.md) | fjall, a sorted table for each block, and rows that bear a block's serial, so that a reorganization deletes nothing. |
| [Core Lightning](core-lightning.md) | A commitment that lacks only fee is called a success, and a penalty is on disk before its hook returns. |
| [One fee cap](fee-cap.md) | It is on the fee that no conflict explains, and gives way if half of that would be too little. |
| [Lightning](ldk.md) | LDK's fee bump is given the quoted shortfall, for that one channel. |

### Testing and measuring

| Entry | What was decided |
|---|---|
| [Baseline](baseline.md) | The commit that later versions are measured against, and its figures. |
| [The hostile benchmark](hostile-benchmark.md) | Every attack runs at once, each as a process that knows only the wire. Its baseline is 81c61a1. |
| [Workload](workload.md) | Arithmetic decides which packages are covered by the promise, so a node cannot excuse itself. |
| [Rescue time](rescue-time-from-outside.md) | It is observed from outside, with one call to a builder for everything on its way. |
| [Herds, outages and stages](harder-loads.md) | A mass close of channels is timed by a sample of it. Half of its time comes after the acknowledgement. |
| [Many machines](many-machines.md) | Each host judges its own traffic, and the timed packages follow from the seed, so a large run needs no centre. |
| [Judging the promises](judging-from-outside.md) | Record what clients saw first, and judge the record afterwards. |
| [One excuse](one-excuse.md) | A package's clock stops while a fault cuts it off, and nothing else excuses lateness or a missed deadline. |
| [Linearizability](linearizability.md) | An existing checker searches each channel for an order. A call in doubt keeps every outcome possible, within two limits. |
| [The pool's model](pool-model.md) | The pool is checked against a naive model, and the model by breaking each rule in turn. |
| [The model of saved packages](saved-model.md) | A judge that tries every record and every rung after every step. It finds all the old bugs, and found fourteen in the rewrite. |
| [Three checks of what one node saves](armings-twins-and-methods.md) | Armings in the model of one node, twins that must agree, and a test of every changing method. |
| [Carrying what has confirmed](carrying-what-has-confirmed.md) | How a confirmed package reaches builders on another branch without a courier. |
| [The dearest calls of strangers and readers](dearest-calls.md) | The memory and time that each method can take, for one caller and for a crowd. |
| [No clock decides a merge](merges.md) | A restore notes which calls it has seen. Of two that no store had both seen, a justice stays, and the rest is a dispute. |
| [One stamp, and its ceiling](one-stamp.md) | Every call is stamped above all that its node has met, and the highest stamp outlasts the store. |
| [A property of ladders that meet](ladder-crowds.md) | A property of several ladders that meet, and what it allows. |
| [Searches](searches.md) | The last resort of a node whose outbound links lead to no builder. |
| [Advice in a builder's refusal](advice.md) | A builder's refusal prices a ladder's rung. |
| [A full relay answers as one with room](full-relays.md) | A full relay goes by what the builders hold. |
| [Long histories](long-histories.md) | An Electrum history is read in pages, and has no cap. |
| [A roll call before each climb](roll-call.md) | Whom a member that starts must hear from. |
| [Simulating a watchtower's group](tower.md) | Armings, watches and late calls in a simulated group, judged by what the builder is shown. |
| [Whose word raises a ladder](whose-word-raises-a-ladder.md) | Only the builders or the leader's pool may raise one. |
| [Simulator](simulator.md) | The real node code runs in windows of time, with the same result on any number of threads. |
| [Strict scenarios](strict-scenarios.md) | A rescue whose rival confirms has not arrived, contests keep clear of blocks beforehand, and every plant must fail each scenario that claims it. |
| [Pins](pins.md) | Each attack runs against full blocks, and again with its defence off, where the rescue must fail. |
| [Hostile peers](hostile-peers.md) | The same attackers run on sockets and in the simulator. What they broke, and what is still open. |
| [Hostile carriers](hostile-carriers.md) | Junk showed that a carrier multiplied strangers' bytes. Lies made nothing late, and spies name far fewer sources. |
| [Odd messages](odd-messages.md) | The decoder itself shows how to take every kind of message to its extremes. Trials of the redesigns found two bugs, and no crash. |

### The repository

| Entry | What was decided |
|---|---|
| [Layout](layout.md) | The lab has its own folder and feature, defence switches keep their names, and host names stay outside the node. |
| [Words](words.md) | The code uses the field's words. Its table translates those of earlier entries. |
| [Cases by feature](cases-by-feature.md) | pytest runs each black-box case in a process of its own, from a folder for its feature. |

## Investigations

| Entry | What was found |
|---|---|
| [12,000 nodes](full-size.md) | The storm needs more cores than could be had, and five builders' couriers were too many for one machine's network. The courier held, and gossip did not. |
| [Where the lines went](where-the-lines-went.md) | The redesigns were meant to shrink the code, and it grew from 52,051 lines to 64,118. The entry counts each job, and lists the new names. |
| [A director that waits for nobody](director.md) | The lab's director stalled when rescues were late, and its fill and reorganization hung on slow nodes. It now hears only of changes, asks the quickest builders, and names those that lacked a rescue. |
| [Rehearsals with every fault](rehearsals-with-faults.md) | The faults are scheduled and checked. The storm fills a host of 52 relays, and 32 fit. |
| [The run of 12,000](run-of-12000.md) | Nothing was late when calm. In the storm eleven slow builders fell behind and stayed there, so most packages were late. It lists what must change. |
| [The second run of 12,000](second-run-of-12000.md) | 25 rescues were late: at narrowed builders, and at relays that ran out of memory after a cut. It has where the time goes, and what stands in the way. |
| [7,404 nodes](run-of-7404.md) | The calm passed. In the storm 43 packages and half of a herd were late, behind narrow builders and two slow hosts. It has the table of where the time goes. |
| [4,624 nodes](large-run.md) | The calm passed. In the storm the builders' networks filled one after another, and a quarter of the packages were late. |
| [Rehearsals with every fault](rehearsals-with-faults.md) | The faults are scheduled and checked. The calm fits at 52 relays to 8 cores, and the storm fills a host of 28. It has the table of where the time goes, and what must change before 12,000 can pass. |
| [Ten times the size](ten-times.md) | Relays would need four cores, and each builder a tier of front nodes. |
| [The hostile tail](hostile-tail.md) | With blocks the machine runs out of cores and the attacked builders fall behind. Longer waits did not help. |
| [Scarce blocks](scarce-cpu.md) | The cost is refused calls and idle ticks, divided by the few transactions that get in. The goal is missed. |
| [Cheaper calls](cheaper-calls.md) | Replying from the main loop, other ways to sync and a cache for the allocator each gained 3% or less, and none was kept. |
| [Kaspa again](kaspa-again.md) | Two published ratios came from a machine on which Kaspa's pool was slow. These are the true ones. |
| [Gossipsub](gossipsub.md) | It is quicker while it has the CPU, at three times ours and five times the bytes, so we keep announcing. |
| [The last failures](last-failures.md) | A ladder names the block that it climbed ahead of. A restarted builder's wait had three holes. TCP slept through heals. |
| [Traced last](traced-last.md) | Lost transactions were on islands, and an odd refusal was right. Orphans still cross twice, and one ended ladder can still return. |
| [Suspicions](suspicions.md) | The verdict on each that a model review left open, and why one test fails on starved cores. |
| [Reviewing the checks](reviewing-the-checks.md) | Every changed test was compared with the one before it. Five were made strict again, and new checks found a wrong event. A second review found a weakened attacker and a bug in the pool. |

## Replaced decisions

| Entry | What was decided | Replaced by |
|---|---|---|
| [Express](express.md) | What cannot be pushed free is offered at once, and what beats recent blocks is carried through floors. | [Carriers](carriers.md). |
| [Islands](islands.md) | Builders send everyone a summary of what they received, so a node can check on a payment without naming it. | [Carriers](carriers.md). |
| [Rivals come back](rivals-come-back.md) | A node that refuses an express package sends the conflict back, and a ladder without a courier verifies it and outbids it. | [Carriers](carriers.md). |
| [Attacking again](attacking-again.md) | Two more passes. The turn to the courier could be blinded or outlasted in five ways, and a slow builder was dialled for ever. Those are cured, and two more remain. | [Carriers](carriers.md). |
| [Request tracker](request-tracker.md) | Each offer has a deadline of its own, so nothing that others send delays it by more than half a second and a tick. | [Slow gossip](slow-gossip.md). The bound on an offer's wait still holds. |
| [Crowds](crowds.md) | One ranking, by the bytes ahead of a package, cures four of those attacks. Imitation at two relays in a row cannot be cured. | [Slow gossip](slow-gossip.md). |
| [Throttled links](throttled-links.md) | Six kinds of junk, each far short of a flood, starved an honest link, and strangers could queue requests without end. Those are cured, and two attacks remain. | [Slow gossip](slow-gossip.md). |
| [Putting off](putting-off.md) | A question about relatives that cannot be paid for waits in the order of ranks, which cures both of those. A light package's feerate improves its rank. | [Slow gossip](slow-gossip.md). |
| [What gossip costs](gossip-weight.md) | Most of the lost throughput is back. Of 34 mechanisms only one could go, and gossip grew. | [Slow gossip](slow-gossip.md). |
| [Short of CPU](short-of-cpu.md) | A node whose own timer is late gives its peers more time, instead of downloading everything twice. | [Slow gossip](slow-gossip.md). |
| [A node that is behind](being-behind.md) | The backlog stays in the queues of offers, where it costs least and the best goes first. The collapse is gone, but only gossip alone meets its goal. | [Slow gossip](slow-gossip.md) and [the scheduler](scheduler.md). The best offers still go first. |
| [Sharing time](sharing-time.md) | Traces showed unread links, blocks served before payments, and rescues behind ranks. The main loop now shares measured time, and a relay's block jobs give way. | [The scheduler](scheduler.md). Block jobs still give way. |
| [Gateway](gateway.md) | Copies on several nodes with no state and no election: count the disks, compare digests, bracket each read. | [One log](one-log.md) and [the router](router.md). |
| [Checking the gateway](gateway-check.md) | Real gateways against a model: superseding is not transitive, and one source is not a refill. | [Linearizability](linearizability.md). |
| [Stamps](stamps.md) | What a node holds depends on which changes it has had, not on their order. A bump is one write, and an abandonment is a record. | [Entries](entries.md). Stamps still order imports. |
| [Ordering a backup against the calls since a loss](forks.md) | A call that was made after a loss is later than all of the backup. | [One stamp](one-stamp.md) |
| [Store](saved-store.md) | redb, though fjall is faster, because of how each fails. | [Segments](saved-segments.md). |
| [Log](saved-log.md) | A short log in front of redb makes a commit one page and one sync. | [Segments](saved-segments.md). |
| [Long runs](long-runs.md) | Why memory kept growing for an hour. Confirmed records are packed by block; waiting ones stay in memory. | [One look](saved-convergence.md). |
