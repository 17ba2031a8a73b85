# Judging the promises from outside

The node's own tests were written with the node, so they share its reading of the
specification. We wanted a judge that does not. `lab/check` and `lab/faults` were written from
the documents, and the judge depends on none of our crates. The counts are in
[docs/testing.md](../docs/testing.md); all runs were of real processes.

## Decisions

**Record first, judge afterwards.** A checker that asks and concludes as it goes must know the chain
at that moment, which during a fork it does not. A history can be judged again when a check turns out
to be wrong, merged from several hosts, and doctored. The price is memory: every transaction of a
run is held at once, so runs last minutes, and the hour-long run is sampled but not judged.

**A pool is read between two readings of the tip.** Two replies of a batch need not describe one
moment, and `getrawmempool` does not name its tip. If the readings differ the snapshot is dropped.
The tip cannot leave and return in between, because heights only rise, which is itself checked.

**End by draining.** "It is rebroadcast until it confirms" cannot be seen in a status, which is the
node's own word. So a run ends by making blocks until nothing more confirms, and then every
acknowledged package must be confirmed or conflicted. With scarce blocks this also tests promise 6
on everything that was evicted: 67,183 packages in one run.

**Real packets, in a network namespace.** `setnetworkactive` closes links politely, and a real
partition is silent. The kernels at hand had neither `netem` nor a drop action, so packets are
redirected into a dead-end cable, and loss is every packet whose IP identification is a multiple of
eight. The runner touches the loopback device only if it finds it down, which means that the
namespace is fresh.

**A full disk is a file size limit of zero.** It needs no privileges and can be lifted from a running
process. It gives `EFBIG`, not `ENOSPC`, so real full disks were tried on separate machines as well.

## Where the checks were wrong

- **An exit over damage was called a crash.** The runner looked for the word in the last four lines
  of the log, and with `RUST_BACKTRACE=1` those were a backtrace. It now reads what was logged since
  the last start, without the frames.
- **Fifteen packages "never arrived"** (seed 1051). Their node had died, the wallet's retry met a full
  disk, and at that refusal the load stopped watching. A package is now late only if its time ran
  out while it was watched.
- **A node answered with an old tip** (seeds 1067 and 2064). It had believed a peer that was itself
  starting, which the specification allowed; the runner had killed that peer again before seeing it,
  so the judge took it for dead. The runner now waits until each life is seen.
- **A builder "moved between tips of equal height"** (seed 7332). It had restarted in 54 ms, which
  only the runner's file showed. Skipping that step (9bce330), judging it from the tip of the return
  (87a62f9) and judging it from the last tip seen (abc61fb) each let a real fall pass, in
  contrived records. Merging every file's tips around the restart (830a450) let none pass, but tips were
  stamped on reply, and a contrived record with two polls that crossed raised a false alarm. Now
  each poll records when it was asked too, and a tip is held to every tip that surely came before it
  from the same process, in any file. The first version of that (b5f0f1d) was meant to be as strict and
  was not: four reviews in turn made 4, 2, 2 and 1 records that it passed and its forerunner failed, such
  as two overlapping polls of equal height, which are wrong in either order. All are tests now. The
  lesson is to ask which processes *could* have given an answer, and excuse it only if one fits.
  The third model review also wrote a generator of random records, which we did not keep, with a search for
  any order that explains them. Of 86,143 honest ones, 830a450 failed 8,097 and fda93d0 none. Of
  64,240 that no order explains, 830a450 passed 1,136 and fda93d0 one of those.
- **A record was "lost"** (seed 8200). Its wallet had called `abandonpackage` 16 ms before the node was
  told to stop, and got an error. We had just made the runner take any error but -20 for "nothing was
  done", and it kept no code. In one trial, a stop in mid-call gave -28 with "may or may not have taken
  effect" ten times, and one of those had. The runner now believes that message, and `rpc.md` mentions it.
- **No ladder was ever owed.** A ladder is recorded as one package for each rung, and the judge took
  the other rungs for later packages that had superseded it. A node could have lost every ladder and
  passed. Nothing showed it, since skipped lookups run to millions; it was found by reading the judge.

## What a second reading added

The first judge held nodes to the six promises, and left ladders, `abandonpackage`, receipts, events,
quotes and health to the node's own tests. The difficulty with each is that it speaks of a pool that
moves 3,000 times a second, so each needed a question whose answer does not depend on the race.

- **Receipts** are checked on packages that nobody fights, and *after* the status. A builder that once
  held such a package holds it until it restarts, so a later "no" refutes an earlier receipt.
- **A quote** is asked for again on both sides of the trial, and the trial counts only if the two
  refusals are the same, at one tip.
- **Events** need no deadline. Every status must be what the last event before it implies, or what
  some later one does, and the streams are read until they fall silent. Only `missed` excuses.
- **Health** is read between two calls, and counts only if both were answered or both got -28.

The first run with these checks found a ladder below its top rung past its deadline, and 38 of the next 46
did too. Two more bugs, in ladders and in `/events`, came within the hour; receipts, quotes, abandonment and
health have held. A block in the middle of `submitladder` showed only in the small runs of `cargo test`,
when 24 runs at full load had just passed.

The fights and faults that a seed draws are as before. The new wallets draw from a stream of their own.

## A wrong guess

On 16 machines, packages took 8 to 20 s to arrive after a partition had healed. We blamed the
backoff between dials. But at 50 tx/s on one machine, partitions of 25 to 43 s healed in about a
second, while at 3,000 tx/s one of 4 s held payments up for 25 s. The pool snapshots showed why:
what the losing branch had confirmed went back to the losers' pools, and was not passed on. With that
fixed, the same 20 seeds went from 7 failures to 1, and the 16 machines from 220 late packages to none.
The one that was left was [a tie between two branches](ties.md).

Ninety runs with faults back to back had not shown this, because another fault usually excuses the
delay. It took runs with long calms.

## On many machines

Power cuts, slow disks, wrong clocks and lost machines must be done to machines from outside. Start
a network on them with `ferro net plan --remote-rpc` and `ferro net host`. On another machine, run
`ferro net list` and then `ferro faults --watch`. Write what you did in one more `.jsonl` file in that
directory, in the format of `lab/check/src/event.rs`, and run `ferro check --dir` on it:

    {"unix_us": 1799078752300000}
    {"fault": {"kind": "partition", "nodes": [], "from_us": 72000000, "until_us": 102000000}}
    {"disk_lost": {"node": 3, "from_us": 0, "until_us": 163000000}}

The last such runs were at `85c5250`, with `--outbound 4`. In 320 s: each region loses power in turn; two regions are
cut off for 30 s; all 16 machines lose power at once; a region's disks slow to 40 operations a second, and then it
loses power; one region's clocks go 3 h ahead and another's 10 min behind; a region is not heard for 20 s; 10% of
packets are lost between two regions; and all 16 lose power again. Since whole regions restarted together, only one
first tip after a power cut could be judged.

## The whole apparatus can fail

- With `fsync` made to do nothing, none of 16 nodes came back from a power cut. The four logs that we
  read said that the saved packages were damaged.
- `ferro faults --nodes 4 --rate 100 --seconds 15 --at-once 0 --courier off --set saved.restore=false
  --set pool.defences.restoration=false` left 52 packages unconfirmed, 26 of 30 victims of a cycle
  waiting, and ladders on their lowest rung.

## Earlier checks

In none of these runs was a package that could still confirm lost from a disk that we had left in place. These promises
were broken, and each has [a fix and a test](bugs.md):

| What was broken | Runs | Fixed by |
|---|---|---|
| -28: a starting node took the word of a peer that was starting too | seeds 1067, 2064 | `6d2de23` |
| Ten seconds: after a partition, what the losing branch had confirmed took 15 to over 30 s to reach the winner's builders | 2021, 13 of 41 *splits*, and 293 packages on 16 machines. We traced three runs; at least one of the rest looks like the tie | `8a5eb08` |
| -28: a node whose only peer died just after they met answered one block behind | 3 of 48 small runs | `d2bb46b` |
| Ten seconds: when a partition healed in a [tie](ties.md), what one branch had confirmed waited for the next block | 4031, 4071, 4111 | `2b00141` |
| A ladder showed a low rung for up to 1.6 s after the tip had reached its deadline less 2 | 38 of the first 46 runs that looked, and about 10 more | `5da9fb0` |
| A ladder stayed low for a whole block, if that tip came during `submitladder` | at least 7 of about 100 small runs | `d1155e1` |
| `/events` left out a `displaced` or a `restored` that a status had shown | 8231, 8351 | `d1155e1` |
| A submission that met a full disk in mid-write got error -20, not `storage-failed` | 7332, at `fda93d0` | `85c5250`. The seed passes since, but the race is rare, so the evidence is a unit test |
| A `conflicted` record ended 16 blocks after its conflict, not 24 | 8110, at `85c5250` | `a289a53` |
| Ten seconds: 11 packages reached one builder 10 to 11 s after a one-way partition healed, with the machine's load at 185 | 4113, at `85c5250` | Perhaps `966f9df`: [a gain on real nodes is not shown](healing.md) |

| Commits | Runs | Faults | Of them power cuts | Acknowledged | Failed |
|---|--:|--:|--:|--:|--:|
| `d518b5f` to `8a5eb08` | 318 | 8,169 | 128 | 59 million | 18 on one machine, and 2 of 4 on 16 |
| `d2bb46b` | 61 | 1,138 | 60 | 10 million | 3 |
| `a77fd71` | 54 | 1,216 | | 8.6 million | 0 |
| `fda93d0`, with 88 of the last check's seeds | 88 | 1,529 | | 16 million | 1 |
| `85c5250`, the same and two on 16 machines | 90 | 1,454 | 104 | 17 million | 3: seeds 4113, 8110 and 8200 |
| `a289a53` | 11 | 384 | | 1.6 million | 0 |
| `bb22780` to `e21e8b7`, nearly all with new seeds | 65 | 1,313 | | 6.8 million | 5, by the judge's mistake |
| `b4cfc0f` | 93 | 1,535 | | 16.5 million | 0 |

That leaves out the small runs, and about 100 full ones made while the second set of checks was written. The first row
includes real full disks, and a builder's machine destroyed and replaced, which were not repeated.
`git show bb22780:docs/reliability.md` has the check of `85c5250` in full, with the simulated ties of that time,
and `f8ee585` the first two rows.

## Before the last check

The same 88 seeds had been run twice, so we tried what they leave out: five builders, two outbound links, no timed
blocks, a block a second, pools of 200,000 vbytes, disk faults alone, splits by gossip alone and across the world, and
each of five `ferro attack`s in the middle of the faults. None of the 65 runs found a bug in the node. The judge gained
three checks and lost two mistakes.

**Ladders were judged only at their deadline**, although what they do before it is what a wallet pays for. Now each
block on top of an earlier look must have cost a rung. And where nobody fights a ladder, no pool was full and no block
was half full, it may be no higher than the number of blocks since it was saved. The third check is that records do end.

**"It does not come down" could hardly fail.** A block that takes a lower rung is an excuse, and the judge accepted any
block of the run that took any other rung. Most ladders end that way. Now the block must be no higher than the tip of
the status. We found this by reading, and the node passes the stricter check.

**Thousands of records were "lost"** in seeds 9020 and 9021, and more in 9233, 9254 and 9275:

    --nodes 5 --block-interval 1 --kinds one-way-partition,partition,isolation,kill-in-reorg,restart
      and for the first two      --silence-ms 25000 --at-once 2 --gap-ms 2000 --rate 1000
      and for the other three    --kinds kill,old-disk --silence-ms 14000 --at-once 3 --gap-ms 1000 --rate 500

In the first, a side stayed cut off for up to 65 blocks. Its records rightly ended at 24, and then the reorganization made them shallow
again. The judge looked only at the present tip. It now also excuses a record that was 24 deep on a tip that the same
node showed between the acknowledgement and the lookup. The same five records then passed. Every such package was
decided again on the winning branch, so we went on requiring that.

## The last check

That was luck. At `32049f9`, seed 9254 met the other case. A rescue lost its anchor to a rival child in block 41, its
node ended the record at block 65, and then a reorganization of 37 blocks undid the rival. The rival's own wallet had
meanwhile spent its fee coin elsewhere, so nothing stood in the rescue's way, and it never confirmed. The node did what
§4 says, so the judge now gives the end of a run the same excuse as a lookup, and passes that record. We count the run as
failed all the same: it is the one time that we saw a package that could still confirm go missing from a good disk.

The 91 runs of that check had 1,490 faults and 16.1 million acknowledged submissions, and no other failed.
`git show e160449:docs/reliability.md` has their seeds and counts. That excuse was later taken back out, and the rule for the ten
seconds was [replaced](one-excuse.md).
