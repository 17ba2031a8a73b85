# Ordering a backup against the calls since a loss

## The problem

An import is ordered by its stamp. Within one store's history that is exact, since each call rises above its kin. But a call that is made after a loss cannot rise above what was lost, and a clock may have been fast.

## What failed

| Rule | What went wrong |
|---|---|
| Believe the stamps | [An old tombstone ended a later arming](bugs/old-tombstone-ends-a-later-arming.md). |
| A group's calls follow even its own backup | [Old disks overruled their later backup](bugs/group-on-old-disks-overrules-its-backup.md). |
| Distrust a stamp that is ahead of the clock | By reasoning, a restore after the skew has passed believes it again. |
| Find where the histories part, and ask that in each comparison | Stamps are compared again at every firing and in the next restore. So imports were also dated lower, in three places. [The next backup](bugs/next-backup-forgets-the-fork.md), [an ended copy](bugs/restored-abandoned-copy-ends-a-later-arming.md) and [a firing](bugs/restored-fee-coin-payment-ends-a-fired-justice.md) each got past that. With 600 s of skew, 101 of 3,000 channels lost a record. |

Two more were weighed by reading. Dating every import lower loses the order among a backup's own calls, and disagrees with every other copy of them. Lifting all later calls before a restore would rewrite millions of rows for one stamp.

## The rule

**A restore leaves what one node would hold that had got the same calls in their order.** So before an import is judged, the related calls that were made here after the *fork* get the stamps that they would have had there: just above the import's. From then on stamps alone decide.

- A record has up to three stamps: its first call's, its last call's and its firing's. Each is lifted only if it is from after the fork.
- A family is lifted from the top, one stamp to a write. Its order is the same after each, so a kill or an election may come at any point.
- A backup has every ended record that no other stands for, and an import ends what its call did even if a later copy is here.

A restore finds the fork from the two lists of [runs](runs-of-a-store.md): it is the end of the last run that both name, or the position of a loss. It sends that with each record, and [notes it](bugs/second-restore-misses-the-fork.md) for the next restore.

Another store's backup and a bare `importpackage` have no fork. [All of a group's calls](bugs/import-outranks-a-groups-call.md) follow those. A lone node's do if the stamp is ahead of its clock, unless that store has had a backup of this one, and so has seen its stamps. A group goes by [the stamps of such a stand-in](bugs/group-undoes-its-stand-ins-calls.md) too.

## The checks

`restores_leave_what_one_node_would_hold` gives a lone node or a leader random submissions, armings, abandonments and watches. It takes two backups, loses or rolls back the disk, and restores three times in any order between more calls, with clocks up to twenty minutes apart. A naive model judges by the acknowledged calls: after the restores, after a restart, and in the next backup.

Its first 20,000 histories with a sound model of firings failed 18 times. In about half, a firing had the very stamp of its arming, and both were lifted. That was a fault of the new code. The others are the first two points under [what is left](#what-is-left), where the model now accepts either outcome. The model was not run on the code from before this rule.

A black-box checker ran 7,000 channels through a loss and two restores, 5,000 of them with 600 s of skew. One failed, in a group: a bump that was lifted twice passed for a call that had been held up, and spared a restored ladder. No call counts as late for an imported row now.

## Cost

This is by reasoning. With right clocks a restore lifts nothing, and each import reads its related rows and later records once more. With a wrong clock, or for a group's import from elsewhere, each stamp in the way takes one write or entry, and a live record tells `saved` again. One family is planned in one turn of the main loop, however large it is.

## What is left

- A call between a loss and its restore was judged without the lost records. What it ended then stays ended, and a lost row fires only once it is back.
- A record keeps only its first and last calls. If it was submitted and then armed again since the loss, a restored record that the submission would have superseded stays saved beside it.
- No rule can order the calls of two unrelated lone nodes whose clocks disagreed, once the stamps are in the past.
- The fork is found too late for the rest of a run in which damage appeared, and not at all if a second loss was marked complete before the restore. Stamps decide then.
