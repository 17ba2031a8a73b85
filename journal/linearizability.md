# Checking a group for linearizability

A group must answer as one node with one disk would. The judge of gateways could not show that: it gave each channel one wallet, which made one call at a
time, and it ordered records by their stamps. It saw no race, and a log has no stamps. [The runs](runs/cures.md) are listed apart.

## Which checker

| Library | Search | Why, or why not |
|---|---|---|
| `porcupine-rs` 0.3.0 | Wing, Gong and Lowe, with a timeout | It would link `criterion`, `regex` and `crossbeam` into the program. It was read, and not run. |
| `stateright` 0.31.0 | A model checker that includes a tester | Not tried, as far more than the job needs. |
| **`todc-utils` 0.1.1** | Wing, Gong and Lowe, in 50 lines | No dependencies. It has no timeout, so the model counts its steps, and a search that runs out fails the run. |

Channels share no coin, so each is searched alone. 100,000 of them, with 510,000 calls, take a few seconds.

## The model

Each record of a channel pays more than the one before, so the set of live ones is a word, and a bump clears the bits below its own. Every third is a ladder.
The pool is left out: a verdict speaks for one pool, and pools keep what has been abandoned. So a refusal for fee needs only that some dearer record was sent.

**Calls in doubt** were the hard part. These were weighed on paper, and only the last was built.

| Way | Outcome |
|---|---|
| Leave the call open to the end, as is usual | Too strict and too loose. A parked bump may rightly be logged beside a record that it never saw. And a late abandonment could end a newer record. |
| Mark the bump and its predecessor as "perhaps" | It accepts the loss of both, which is the very fault to catch. |
| **Keep every set that is still possible** | Exact. The call stays open to the end, may end only what had been sent by its reply, and is void once a later call ends its record. |

The search doubles with each open call. So a channel takes four requests at once, and after three doubts or 200 calls it is only read, and a new one takes its rank.

**A lost disk needs a script.** Plain Raft loses a commit only if a bare majority has it, one of those loses its disk, and the rest fall silent. Random faults
must line up three times for that, so `amnesia` does it in one step. At first it was drawn like any other, and the planted fault passed one run of six, which had drawn none. Every run now has one.

## What it showed

- With the recovery rule taken out, 60 of 247 channels failed with three members, and 15 of 246 with five, in 25 s each. Acknowledged bumps were gone, and abandoned records were back.
- The gateway of 070efa2 failed on 3 of 376 channels in 25 s: short bumps were acknowledged, and listings were old.
- **A lone node failed too**, which was meant to be the control. 12 ms after a start, before its records were back in its pool, it acknowledged a cheaper child beside a dearer record.
  The first guess was a mistake in the model, about confirmed children. The node refused the same call 13 ms later.
- A page of `listpackages` was not of one moment. During a bump it could have neither record.

## Promises that the checks now state otherwise

| Check | Change | As strict? |
|---|---|---|
| `offers`, S42 | New: each acknowledged transaction is owed, and not only its record. 070efa2 gave 267 and 59 reports, in 20 and 30 s. | Stricter |
| `statuses`, S21 | `unknown` must name an undone ancestor. `waiting` is no longer excused for a lost one. | Stricter |
| R7, R8, S27 | New: staleness, incomplete stores and the age of refusals. R7 and S27 failed before their cure. R8 was shown to fail only on doctored histories. | Stricter |
| `climbs` | A block is owed a rung only 2 s after that rung was shown, with no fault in the way, and only the first two such blocks are. | **Looser, as the promise is.** A cut-off node was owed every block. |
| `expiries` | A record may outlive its depth until the builders have had 5 s to be heard. | **Looser, as the promise is** |
| S17 | A transaction that first appears in a reading which overlaps a template's call need not be in that template. | The old check was wrong there. A separate model review found the new one as strict wherever the order is known. |
| S26, E3 | A package may have come and gone between two readings of a builder, if a higher rung arrived there in that time, or a rival did just after a cut healed. | The old check was wrong there, after a long cut. |
| `linearizable` | A repeat of a child that was in the builder's chain during the call has nothing to beat. It used to need a reply that showed no fee. | The old check was wrong where a reorganization came before the reply. |
| B2 | Error -8 is right for a ladder if a block has spent a coin of one of its rungs. | No wallet of the old check could meet that. |

The history behind the S17 report of seed 80804 was not kept. Two earlier reports [were traced](runs/promises.md#overlapping-readings) to such an overlap, and two doctored histories now pin both sides of it.

## After the old gateway

The one-wallet judge went with the gateway's own replication. [These runs](runs/one-log.md) have what followed. A separate model review checked the rows that are marked looser.

| Check | Change | As strict? |
|---|---|---|
| `linearizable` | A submission in doubt takes effect whole or never. The old model excused a bump that stayed open beside its predecessor, and so hid a wrong answer. | Stricter, but **looser in one clause**: such a bump may now end a cheaper record that was sent after its reply. |
| Events at a gateway | They are owed for every acknowledged record, and not only a channel's first. | Stricter |
| Stamps, S24 | Deleted with error -40 | |
| G11 | One member is cut off from the others, which abandon its ladders. It must not climb, although blocks pass them over. A live ladder shows nothing, since gossip brings the others' rungs. | Stricter |
| G5 | A member that lists nothing at the end fails. It used to be passed over. | Stricter |
| S28 | Receipts must come for every call and node within 10 s. It used to say that `asked` is false for a payment. | Another promise |
| S25 | A member may be over its quota if any member has seen a reorganization. | **Slightly looser.** The old check was wrong for one that was paused meanwhile. |
| W1, W3 | A pooled spend may be on any page of one listing. An armed record's 5 s start no sooner than its call. | **Looser** than their first versions, which were wrong |
| `delivery_cases.py` | The status of a conflicted record is not taken for its remainder's. | **Slightly looser**: that remainder's receipts go unjudged. |

The wait for rest before an amnesia now leaves out a member that is isolated on purpose, and puts it in the minority.

Taking the recovery rule out is no longer enough to lose a commit: the others refuse a new run that claims to have recovered, and the group only stalls. The plant must remove both.

## What is left

- Shared channels have no lone children and no strangers. Power cuts need separate machines.
- A cheaper submission in doubt may still be saved beside a dearer record, as far as the model goes.
- Watches and armed records are not in the search for an order. Nobody watches the wire for an armed package.
- A run whose members never agree waits two minutes at each of several steps.
