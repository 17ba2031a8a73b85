# Judging the promises from outside

The node's own tests were written by those who wrote the node, so they share its reading of the
specification. We wanted a judge that does not. `crates/check` and `crates/faults` were written from
the documents, and the judge depends on none of our crates. The counts are in
[docs/reliability.md](../docs/reliability.md); all runs were of real processes.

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
  (87a62f9) and judging it from the last tip seen (abc61fb) each let a real fall pass, in records
  made by hand. Merging every file's tips around the restart (830a450) let none pass, but tips were
  stamped on reply, and a record made by hand with two polls that crossed raised a false alarm. Now
  each poll records when it was asked too, and a tip is held to every tip that surely came before it
  from the same process, in any file. The first version of that (b5f0f1d) was meant to be as strict and
  was not: four reviews in turn made 4, 2, 2 and 1 records that it passed and its forerunner failed, such
  as two overlapping polls of equal height, which are wrong in either order. All are tests now. The
  lesson is to ask which processes *could* have given an answer, and excuse it only if one fits.
  The third reviewer also wrote a generator of random records, which we did not keep, with a search for
  any order that explains them. Of 86,143 honest ones, 830a450 failed 8,097 and fda93d0 none. Of
  64,240 that no order explains, 830a450 passed 1,136 and fda93d0 one of those.
- **A record was "lost"** (seed 8200). Its wallet had called `abandonpackage` 16 ms before the node was
  told to stop, and got an error. We had just made the runner take any error but -20 for "nothing was
  done", and it kept no code. By hand, a stop in mid-call gave -28 with "may or may not have taken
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
