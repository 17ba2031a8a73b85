# What one damaged place may cost

A lone node's salvage had two opposite faults. It sent what a wallet had ended, and it stopped what was intact. Flips and zeroed ranges at 69 places showed both.

- An abandonment and the note on its payment were neighbours, so one lost block of 4 KiB brought the payment back, and the wallet paid twice. One flipped bit in a tombstone fired a disarmed close.
- Any damage doubted every ladder and close that was older than the salvage. One bit in an earlier payment let a rival of 2,500 sat beat a ladder that reached 1,024,000.

Holding more cures the first and makes the second worse. So payments are not held: that would stop every intact one to guard against one. The store keeps more, and says more exactly what it has lost.

## Endings are kept twice

[The store](../crates/store/src/saved/twins.rs) is told which values are abandonments or disarmings. Within 100 ms of the reply, one entry has each of them twice, 8 KiB apart. Cleaning writes them in the same way, and a start makes up for any that lack a twin, which covers a kill and an upgrade.

| Option | Why not |
|---|---|
| Repeat the ending's whole write | Rows' keys are used again, so a repeated deletion can erase a new justice. A fresh stamp would end a later arming. |
| Repeat supersedings too | Without its bump, that leaves nothing offered. |
| Give deletions checksums | It mends the flipped bit, and not the lost block. |
| A second key for each copy, which was the plan | Every place that trims, forgets, counts or exports would have to know of it, and cleaning would still need to be told. Writing a key's present value again can change nothing, and nobody above the store sees it. |
| One more copy, in a later entry | Cleaning removes a file at a time, and could part the two. A backlog that is longer than a file would never be paired. |
| Both copies in the call's own commit | An acknowledgement would wait for 8 KiB more, and a full disk's reserve would pay for that. |

Second copies count as live bytes. Otherwise a store of tombstones would be cleaned for ever. They take none of a full disk's reserve.

It costs at most ten syncs and 80 KiB of filling a second, while wallets end things. An ending is still lost if its sector fails within those 100 ms, or if more than 8 KiB go at once, as with the log's whole tail.

## Only what came before the damage is doubted

A ladder or a close can lack a successor only if something that was written after it is lost. The first guess was to compare its place in the log with the last damaged byte. That is wrong: cleaning copies an old ladder to the log's end, behind the bump that is lost.

| Option | Why not |
|---|---|
| Compare its serial with that byte's position | It is safe, since serials are below positions. But they fall further behind with each write, so nearly everything stays doubted. |
| Have serials follow positions | The index keeps neighbouring keys in little memory, and these would be far apart. |
| Take the highest serial that is intact before the damage | The ladder and its bump may both be above that. |

So each commit has a *tick* of 12 bytes, which says that all earlier writes knew only lower serials. It is no record, so cleaning never moves it. The first intact tick after the last damaged byte bounds the doubt.

Everything is still doubted when the last damaged byte is not known:

- The tail is lost, by the word of `logged` or of `store`, or the newest file cannot be read.
- [The witness](witness.md) has seen more than the damaged log had. It must be asked about that log's own end, since a salvage leaps ahead by up to 256 KiB, and would pass an old copy.
- The files are of two logs, a salvage was cut short, or an earlier one had no room.

A second loss never narrows the doubt of the first. The row that [holds closes](held-closes.md) is written before the imports that it covers, so without it every imported close is doubted, wherever it lies.

## A superseded row waits for the restore

After a loss, a package that is sent again passes for a first call, and can supersede an arming. A restore shows it to be a repeat, and a row's standing is worked out from the records, so the row only has to be there still. While the store is incomplete, it is not deleted, unless its wallet abandons it or [arms a rival](bugs/superseded-row-refuses-an-arming-while-incomplete.md).

Letting it fire meanwhile would send it against a true bump. Keeping it as an ended record, which was the first idea, would have revived it as one that had fired.
