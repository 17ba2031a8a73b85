# Ordering a backup against the calls since a loss

## The problem

An import is ordered by its stamp. Within one store's history that is exact, since each call rises above its kin. But a call that is made after a loss cannot rise above what was lost.

Three rules covered that gap, and independent tests broke two of them:

| Rule | What went wrong |
|---|---|
| Armed records and watches: believe the stamps | [An old tombstone ended a later arming](bugs/old-tombstone-ends-a-later-arming.md). |
| A group: every call is later than any import | [Old disks overruled their later backup](bugs/group-on-old-disks-overrules-its-backup.md). |
| A lone node: distrust an ending that is ten minutes ahead | By reasoning, it misses a smaller skew and a later restore. |

## Options

These were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Give rows the records' two guards | The first bug's clock is only 60 s fast, and the group's guard is the second bug. |
| Distrust every stamp that is ahead of the clock | A restore after the skew has passed believes it again. And an old disk with a slow clock would overrule its backup. |
| Cap an import's stamp at the time of the loss | The backup's calls would lose their order among themselves. |
| **Find where the two histories part** | No clock has a say. |

## The rule

A call that was made here after the *fork* is later than all of the backup. All else goes by stamps.

A restore finds the fork from the two lists of [runs](runs-of-a-store.md): it is the end of the last run that both name, or the position of a loss. It sends that with each record. Imported records and rows are marked, so that an earlier restore does not pass for calls.

Rows and records are compared again at each firing, by stamps. So an import is dated before a later call of the other kind that it would end, or that ends it. The test over every changing method showed that this was missing for bumps.

A store notes the last run of another store's backup that it has taken. So a node that stood in for a group is known to have seen the group's stamps, and they alone decide when its backup is merged.

Between unrelated stores, and for a bare `importpackage`, there is no fork to find. A stamp that is ahead of the clock then yields to every call made here, and any other is believed.

## Cost

## What is left

- No rule can order the calls of two unrelated stores whose clocks disagreed, once the stamps are in the past. A group used to put its own calls last there, which lost a stand-in's.
- The fork is not found for a backup of a store that has since had a second loss. It is found too late for a second restore onto the same old disk, and for the rest of a run in which damage appeared. Stamps decide then.
