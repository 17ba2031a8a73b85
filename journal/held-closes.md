# Held closes

**A store that may be out of date publishes no close, until its wallet has armed that again or the operator has released it.**

## The problem

A [slot](slots.md) fired wherever its store was not marked `incomplete`. But a restore cleared that mark, an emptied group never had it, and a group that returned to its stand-in had lost nothing. So [a restore](bugs/restore-publishes-a-revoked-state.md), the manual's own recovery of a group and [its steps for a stand-in](bugs/returning-group-publishes-a-state-revoked-at-its-stand-in.md) each published a revoked state. No random model drew a slot, which is why none found it.

A close that fires late can miss an HTLC. One that was revoked forfeits the channel. So in doubt it waits, with an alarm.

## The options

| Option | Verdict |
|---|---|
| Have the manual order the restores, newest first | No. An only backup is still old. |
| Hold an import if it is due, or older than the stamps' ceiling | No. It comes due later, and a new machine has no ceiling. |
| Hold every close whose lock ended while its node was down | No. Each outage would cost HTLCs. |
| Hold payments and justices too | No. They can cost only a fee that was signed. |
| One row says which closes are held: those up to a serial, and the copies above another | Chosen. A release is one write however many there are, and arming again gives a new serial. |

## What broke the first design

An exhaustive search of one channel's histories, of up to ten steps and 2.4 million states, and some runs of d8508d99, broke it in these ways before it was built.

| As first written | What happened | Now |
|---|---|---|
| An upgrade holds nothing | A damaged node of d8508d99 released what it held. | The doubt comes from the mark `incomplete` at each start. |
| The row is written at the first import | Damage took that row, and freed every restored close. | A loss doubts every earlier close. `markcomplete` waits until that is written, and an unwritable disk keeps it in memory. |
| A hand-over to a group is an import, or is none | Either a sound node's closes stopped, or a held one fired. | Each note says whether its closes were held. |
| A held state was never shown, so the next may be taken | It had fired, and its mark was lost. | The next is refused while the old one is due. An abandonment frees it. |
| `--doubt` is a flag of the service | Each restart held what was armed since. | It is a command on the stopped directory. A marked member keeps its group from firing until the doubt is logged. |
| A stand-in asks whether the old store is stopped before it restores | That delayed the justices, and an unreachable store returns by itself. | It restores everything, and refuses only new sequences until `markcomplete`. |
| Whatever spends its `funding` is held | So was an HTLC claim that listed its confirmed commitment. | Nothing is held whose own close has confirmed. |

To free a close as soon as *any* spend of its funding has confirmed would let a reorganization publish it. It stays quiet, and ends when that spend is buried.

`/health` stays 200, since one absent wallet must not take the node from the others, nor keep them from arming again. `ferro status` fails. A close that has been due for 5 s without a leader or a disk is reported in the same way.

## The check

`crates/saved/src/tests/arming/model` draws two accounts' channels at a lone node or a leader, with kills, failed writes, bumps, removals, old disks, damage, restores, hand-overs and stand-ins. It treats a group as one store.

Each of these faults was planted, and the model was given 3,000 histories to find it. The four that it missed have tests of their own, which failed.

| Planted | First failing history |
|---|--:|
| Imports are not held | 1 |
| A slot's mark is ignored | 9 |
| A slot without a row ignores other spends of its funding | 13 |
| A stand-in takes new sequences | 21 |
| A loss doubts nothing, or a hand-over frees a held close | 24 |
| `--doubt` is ignored | 30 |
| A state fires while the write that ends it is under way | 877 |
| A write in doubt is forgotten, a row's end writes no mark, a late close is taken, or a fired record outlasts a higher sequence | None |

It also found a fault in the cure, after about 6,000 histories. A salvage can bring back an earlier count of serials, and the doubt went only up to that count. A start now takes the highest serial of any row.

## What is left

A machine that is put back whole, with its key's files, passes for current unless the operator runs `--doubt`. A close without a slot fires at each member by itself, so it is held only once that member knows of the doubt, or [a witness shows that it is old](bugs/old-disk-fires-a-close-without-a-slot.md).
