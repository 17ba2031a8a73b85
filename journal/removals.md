# Removals of armed records

**Only the removal is stored, and [what it ends in the other store](../crates/saved/src/watch/removal.rs) is worked out wherever the two meet.** This is the half of stage 4 of [the ledger](ledger.md) that is about endings. A firing still copies its row.

## The problem

An armed record is a row, and a fired one is a record. A firing can fall between the two halves of any removal, and each way in which it could had a mechanism of its own:

| A firing that | Was stopped by |
|---|---|
| A member had parked when the row went | A list of the rows that the last entry had abandoned |
| Was in the leader's line | A set of the txids whose rows it had proposed to end |
| Came from a member that was behind | A search for its row, and an abandonment for every row of the channel, 256 at a time |
| Came before a restore brought the tombstone | Importing an abandoned copy of it, unless a copy of it had been imported |

An abandonment also had to end its rows before it got a place in the line, so the calls behind it waited in a third queue.

## The rules

1. **An abandonment is one record, in the ordinary line.** It ends every earlier arming of its txid, as a bump does, when that would be shown or would fire. The rows are then cleared away, and the reply waits for that only so that counts and quotas are right at once.
2. **A channel's tombstone ends a record that was armed before it and fired after it.** That is asked whenever either is added, by any way in, and at each start. Every member comes to the same, so nothing is logged.

For the second, a fired record keeps the stamp of its first firing. Copies merge by the earliest. In a group it is the stamp at which the leader logged the firing, so no follower's clock has a say, and a firing that is not logged yet follows the whole log.

## Options

These were weighed by reading.

| Option | Verdict |
|---|---|
| Reply to an abandonment before its rows have gone | Simpler still, but an arming right after it could find the quota full. |
| Send the two halves at once | One can be void while the other takes effect. |
| Go by the record's own stamp, with no new field | Up to f7429a71, a firing could have a higher stamp than a later disarming. An upgrade would end such a justice. Those records have no firing's stamp, and no tombstone ends them. |
| Write no row's tombstone for a txid | The quota of ended records can force an abandonment out, and the manual promises a million tombstones. |

## What changes

- A firing at a stand-in, or in a backup of an old disk, is now ended by the tombstone that it had missed. Before, an imported firing was always spared.
- An ended late firing no longer ends a timely one of the same arming in a merge.
- `abandonarmed` writes no abandonments for a member that is behind.
- While a group has a member of f7429a71, firings are logged without their stamps. One that is adopted while a disarming is being committed then goes on.

A channel keeps only its last tombstone. So a late firing outlasts a restore that brings only a second disarming from after it.

## Checks and cost

It takes out about 220 lines. The black-box cases of 109 bug pages on restores, arming, parking and remainders were run, and so were 40 seeds each of `ferro sim tower` and `ferro sim group`. Three cases that need programs before f7429a71 were not. `abandoning_just_after_a_conflict_ends_the_remainder_in_a_group` was once unproven, because an abandonment failed while the machine's load was about 200. Its error was not kept, and eight more runs that would have printed it had none, so that is not traced. Nothing in that case is armed.

`ferro bench-saved --packages 120000 --rate 500 --seconds 10` ran twice for each of two development builds, in turn, on two cores of that busy machine. The later build also has the records' labels and fees, so these cannot tell what this change costs. By reading, a submission only looks in a few more empty sets. `ferro bench-watch` was not run.

| | Before | After |
|---|--:|--:|
| Packages saved a second | 11,371 and 9,924 | 11,196 and 8,605 |
| CPU for a single call, µs | 632 and 682 | 672 and 646 |
| CPU of a start, s | 0.93 and 0.94 | 0.97 and 0.95 |
