# Stamps and tombstones for armed records and watches

## The problem

Ordinary records had stamps, and their endings were records too. Armed records and watched outpoints are rows of another table, which had neither. A repeat wrote nothing, a removal was only a deletion, and an import was a new call. Seven bugs came of that, such as [a dropped repeat](bugs/arming-again-after-firing-is-dropped.md) and [a revival by a restore](bugs/restore-revives-an-ended-armed-record.md).

## The design

- **Each row has a stamp**, from the same source as the records'. It is above those of the related records, rows and tombstones. A repeat raises it, and a backup or a hand-over keeps it.
- **Each removal leaves a tombstone**, which is a row. It names an outpoint, a txid or a channel, and ends the rows of that name that have no later stamp. So the log, refills and backups carry it with no new machinery.
- **One function says what later calls have left of an armed record.** The status, the firing and the row's removal all ask it.
- **A fired record has two stamps.** That of its arming orders it against its copies, and that of its firing against all else.

The kind of a row has a bit that says a stamp follows. So old rows, entries and backups are read as they are, and new kinds need no new version. An old row's stamp is the millisecond in its serial.

## What else was considered

These were rejected by reasoning. None was built or measured.

| Option | Why not |
|---|---|
| Give a fired record its arming's stamp, and treat it wholly as an import | It outlasts a later payment from its fee coin. A restore or a salvage goes by stamps, and would then let that payment end it. |
| Index every armed row by its coins, to end it at the call | About 11 bytes more for each coin of millions of rows, and the justice's fee is unknown until the cheat comes. Only rows that sleep although their parents have come listen for their coins. |
| A record of abandonment for each row | A channel may have a million rows. One tombstone covers them. |
| Void every late repeat | A gateway that loses a reply sends the call again, and would get -20 for meeting its own row. |
| Keep tombstones for good | A loop of removals would fill memory. The oldest go beyond 1,048,576. |

## Costs and limits

- A repeat is a write, and a removal writes a row. A watch takes 8 bytes more on disk, and an armed record 12.
- A member of 5c6418f6 cannot apply the new entries. It keeps them in its log, and applies them once it is upgraded.
- At first, later calls followed a row's stamp only if that was less than ten minutes ahead of the clock. That was [a bug](bugs/fast-clock-keeps-an-armed-ladder-from-its-bump.md).
