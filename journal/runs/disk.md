# The disk

A model review, made apart from the store, made these runs, with release builds without link-time optimization, on busy cores.

## Power cuts

    SEED=9001 CUTS=500 python3 tests/outside/play.py power_cuts_at_any_point_lose_nothing

**None of 10,000 cuts lost anything**, and a quarter of them were followed by a second during the recovery. Seeds 9001 to 9010 ran on a draft of d9a6b1d with the same store, and 9011 to 9020 on 2683549 before its last rebase.
Both have the sealed log.

## A backup of 900,000 channels

    tests/outside/models/large_backup.py

One run, on that draft of d9a6b1d. Three wallets bumped as fast as the node would answer, 1,891,350 times during the backup. That took 395 s, and wrote 971,792 records in 1.3 GB.
An empty node restored them in 73 s, and was killed and started again. **It had an open record for each of the 900,000 channels.**

On the final code it [**did not end** while the bumps went on](../bugs/backup-chases-the-bumps.md).

## Upgrades of real directories

Each of 33d1d67, 3af3606 (as built at 999a5e3) and e160449 saved 900 packages of 12 kB. Then 16d0a22 started on that directory, and [sealed](../bugs/salvage-believes-a-forged-record.md) its log. The tools were those of `disk_cases.py`.

| What was done | Result |
|---|---|
| 40 power cuts during each of the three upgrades, half of them beside a change of names | Every start had every package. |
| In a log of two old and two new files, the header or the first sector of one or all was zeroed, with and without the note: 40 salvages | None lost more than one package for each sector, and none lost any for a header. |
| Each older program was started on that log, and 3af3606 tried to salvage it | They refused it. Nothing was lost, though the last left it in need of a new salvage. |
| That log on a read-only disk | The node had every package, refused new ones, and stayed idle. |
| A disk with 0, 1, 6 and 30 MB free | Nothing was lost. **With 1 MB the rewrite took all of it and stalled.** Since d9a6b1d it waits for room. A second run left the megabyte free, and again lost nothing. |

## Damaged coins on a read-only disk

The ledger, the index or the log of a sole builder was zeroed, with and without a relay beside it, at 16d0a22. It [started itself again](../bugs/damaged-read-only-chain-stops-the-node.md) at most once, and signed nothing while the disk was read-only.
With its chain set aside it signed nothing afterwards either. With the relay it caught up in memory. Without, it answered from height 0, as [an emptied builder that names nobody](../bugs/emptied-builders-that-name-nobody.md) does.

## An outage of reads

Every read of a sole builder's chain of eight blocks failed, through two starts. Before [the fix](../bugs/read-outage-wipes-the-chain.md) it then signed a new first block, and the eight were gone. At 62797bb it refused with -20, and had all eight once the disk was back.

## After damaged coins ceased to cost the blocks

These runs were made with [that fix](../bugs/damaged-coins-cost-every-block.md), with a development build of 7cdaac2b on four busy cores.

| What was run | Result |
|---|---|
| 5,000 power cuts, seeds 9103 to 9112, and 1,000 more on a draft with the same store, seeds 9101 and 9102 | **None lost anything.** |
| `tests/outside/bugs/run` for the bugs about the disk | 23 have only cases that pass. The case of `failed-upgrade-looks-damaged` was not run, for want of a build of e160449. |
| The four new cases, five times each | 19 passed. One could not start its builder, because the port was taken. All four fail on the program before the fix. |
| A power cut after each file operation of a salvage, with the index, the ledger or the log zeroed: one of those cases | Every start came back to the old tip. |
| A sole builder's directory of 33d1d67, with its index or its log zeroed | It kept its nine blocks. |
| The same with its ledger zeroed, where that program kept the outputs of its own blocks too | It gave no answer. |
