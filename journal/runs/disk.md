# The disk

A reviewer who wrote none of the store made these runs, with release builds without link-time optimization, on busy cores.

## Upgrades of real directories

Each of 33d1d67, 3af3606 (as built at 999a5e3) and e160449 saved 900 packages of 12 kB. Then 16d0a22 started on that directory, and [sealed](../bugs/salvage-believes-a-forged-record.md) its log. The tools were those of `disk_cases.py`.

| What was done | Result |
|---|---|
| 40 power cuts during each of the three upgrades, half of them beside a change of names | Every start had every package. |
| In a log of two old and two new files, the header or the first sector of one or all was zeroed, with and without the note: 40 salvages | None lost more than one package for each sector, and none lost any for a header. |
| Each older program was started on that log, and 3af3606 tried to salvage it | They refused it. Nothing was lost, though the last left it in need of a new salvage. |
| That log on a read-only disk | The node had every package, refused new ones, and stayed idle. |
| A disk with 0, 1, 6 and 30 MB free | Nothing was lost. **With 1 MB the rewrite took all of it and stalled.** It now waits for room. |

## Damaged coins on a read-only disk

The ledger, the index or the log of a sole builder was zeroed, with and without a relay beside it, at 16d0a22. It [started itself again](../bugs/damaged-read-only-chain-stops-the-node.md) at most once, and signed nothing while the disk was read-only.
With its chain set aside it signed nothing afterwards either. With the relay it caught up in memory. Without, it answered from height 0, as [an emptied builder that names nobody](../bugs/emptied-builders-that-name-nobody.md) does.
