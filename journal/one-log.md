# One log for a group

## The problem

A gateway kept its nodes alike with stamps, hearsay, digests, holds, and word sent through builders. Each was added to mend the last, and
eight wrong answers were still open, all because two nodes could judge the same coins in different orders. One log gives one order.
This page is about the log itself, `crates/group`, and its wiring. It knows nothing of what its entries mean.

## Which library

| | `raft` 0.7.0 | `openraft` 0.10.2 | `omnipaxos` 0.2.4 |
|---|---|---|---|
| Without I/O | yes | no, async | yes, with blocking storage |
| Pre-vote, handover, read index | yes | yes | no read index |
| One disk emptied, and the leader cut off | loses a commit | loses a commit | loses a commit |

A seed must replay a whole node, so `raft` was chosen. It costs:

- **A `protoc` at build time.** The crate brings one for Linux, Windows and Intel Macs. Apple silicon needs version 3 on the path, or in `PROTOC`.
- **protobuf 2**, which has an advisory about decoding (RUSTSEC-2024-0437). Nothing is decoded with it: messages and entries use our own codec.
- **It draws election timeouts from the system.** We overwrite the draw before each tick. The same setter keeps a member from standing.

## Recovery

A disk cannot know that it is old. So at every start a member waits for a majority, not counting itself, to say what they have on disk.
It takes their highest term as if it had voted in it, and neither stands nor votes for a log below their best last entry.

That rule had been modelled for three members, who all hear of each restart. **For five it is not enough**, which we had first assumed:

1. A leader has an entry, and member A has acknowledged it.
2. A is emptied. It recovers from B, C and D, who lack the entry. The leader does not hear of this.
3. B gets the entry and acknowledges it. The leader counts three, and commits what two disks have.

Votes can be added up in the same way, to make two leaders in one term.

| Cure | Verdict |
|---|---|
| Wait for all four | Five members would then stall as three do, which is what five are for. |
| Raise the term at each recovery | It costs an election. And under pre-vote, a silent candidate's term can be any number higher. |
| Number each member's runs, and pass the vector on | An emptied disk cannot count its runs, and the vector is lost when those who hold it restart. |
| **Random numbers** | Chosen. A member that hears of a new run draws a new *epoch*. One that hears of a new epoch forgets all votes and acknowledgements, and counts only those that echo a new *challenge*. In step 3, B's message makes the leader ask A again. |

The same numbers stop a stale heartbeat from committing the wrong entry on a rolled-back disk, so no rule about older connections is needed.

Two more details keep a group from waiting for ever. Members answer with what is **on disk**: two that took their floor from a leader's
memory could never reach it after that leader's crash. And a floor **falls** once every other member reports less, since nobody has that entry any more.

### The stall, and `resumegroup`

With one of three dead, a member that restarts gets only one answer, and nothing is committed. No protocol can end that: the restarted member
and the dead one may have committed what the third lacks. Only an operator can know that the disk is not old. `resumegroup` takes that word, and
refuses it where it is plainly wrong: if the disk was empty, or if the other member remembers this one reporting more.

The word can still be wrong, and the silent member can return with commits that the group has lost. So a resumption raises the term by 2³² or more, which begins an [era](../crates/group/src/eras.rs),
and every log notes where its eras begin. A member compares its log with that before it follows a leader of a later era.

| If it has more | Verdict |
|---|---|
| Refuse it, and have the operator empty it | That loses acknowledged records which still exist. |
| Merge all its records by their stamps | It is stale, so it would bring back whatever the group has ended and since forgotten. |
| **Hand in only what came after the last shared commit** | Chosen. Each such record keeps its place: after the shared entries, and before all that the group has done since. Only if the member knew some of that to be committed does it drop its log. |

At first the resumed member marked the silent ones, and each dropped its log if it had more. Random faults with a hasty operator and good disks lost a commit to that at seed 16: a dropped log is one more bad disk. The first version also noted each record's old serial as one that it replaces. The test lost a record to that, since the resumed group had used the serial again.

### Records from before the group

They are parked and adopted. At first only the open ones were, so a node that had missed an abandonment brought its package back. Now abandonments and ended records are adopted too.
A member's word that it still had some was forgotten half a second after it went silent, and the others then denied them. That word is now in a [roster](../crates/group/src/roster.rs) that every greeting carries and every disk keeps, and a member counts as having some until it says otherwise.
Until all have said so, no read is sure and no such ladder climbs. Waiting only for a majority was not enough: a lone node may be joined by two empty ones.

## Snapshots

A snapshot is not of one moment. The leader reads its records in order of key while it goes on applying entries, and takes those that entries up to
the snapshot's index have made. The receiver then gets the later entries, which end what the scan had already missed. So nothing is frozen or
staged, and a refill that is cut short leaves a state that either the log or another snapshot completes.

We first offered a snapshot only once the leader had committed in its own term. The simulation found the deadlock within three seeds: that commit can
need the very follower that waits for the snapshot.

A member whose records are damaged, and whose log is not, at first threw its log away so that Raft would send a snapshot. That made a second bad disk
out of a good log. It now keeps the log, votes and acknowledges as ever, and says in its greeting that it needs a snapshot.

## The rest

| Choice | Why |
|---|---|
| A link of its own for each pair | Gossip links are read once a tick, and are paused for floods. |
| A member never sleeps deaf to its sockets | A resting relay does, for up to 100 ms, and a commit would wait for that. |
| One write of the log at a time | A store goes on after a failed write, which would leave a gap. It also makes each sync take all that has gathered. |
| The whole kept log is in memory | It is only what some member lacks: at most 64 MiB for one that is away, and 512 MiB for one that is catching up. |
| An election timeout of 300 to 380 ms | A busy turn can take 150 ms. When the leader's link breaks, a follower stands within 40 to 120 ms, and pre-vote makes a false alarm harmless. |
| A leader may lack another member's block for 2 s | Otherwise every block would cause a handover. |

## Checks

`cargo test -p ferro-group` runs members under kills, pauses, partitions, lost and overtaken messages, power cuts, and full, emptied and rolled-back disks.
It checks that a term has one leader, that an index has one entry, that no confirmed read goes back in time, and that all agree once mended.
`GROUP_SEEDS=0..3000` found nothing, with three members and with five. Each planted fault is caught:

| Planted | First seed that fails |
|---|--:|
| No recovery | 3 |
| One answer suffices | 2 |
| The old term is kept | 768 |
| No floor | 29 |
| Old acknowledgements still count | 281 |

`ferro sim group` runs whole nodes: a builder, a relay and three or five members, called through two routers by wallets that share channels. The history must be
linearizable. With no recovery planted, 2 seeds of 100 fail. Its first run on the members' own code failed 31 seeds of 90, nearly all for one cause:

1. A bump is parked, and the leader adopts it. It ends no record that its router did not know of, so a cheaper one stays open.
2. The router's next try meets its own record, and succeeds.

Now such a call stays in doubt, and the leader waits 1.5 s before that adoption, so that the router can first send it again and end the cheaper one. We first made the
parking member wait, but it may not yet have applied the cheaper record. After that, `--seed 100000 --seeds 5000` found nothing in 1,829,218 calls, 134,861 faults and 10,242 bad disks.
With a fault every 0.75 s, 8% of the calls were in doubt and 6% got -28.

## Measured

A follower of three is emptied while submissions go on, as in `ferro bench-saved --group`. A refill by digests took 70 s. These are from a release build without a renewed profile,
with all five processes and the load on four cores of a busy machine, and one disk.

| Submissions a second meanwhile | It has all 900,000 records after, s | Those submissions' p99, ms |
|--:|--:|--:|
| 200 | 15.1 | 26 |
| 200 | 12.7 | 23 |
| 2,000 | 13.8 | 61 |

## What is left

- No read is sure while any member has records from before the group. They are adopted at 12,800 a second, ended ones included.
- Between a wrong `resumegroup` and the silent member's return, the group denies what it has lost. A climb that it has lost is not handed in.
- The simulated channels have no partial conflicts, no upgrade and no resumption. Other tests check those.
- The simulator does not run the daemon's pacing, and members far apart have been tried only there, with one of them up to 265 ms away.
