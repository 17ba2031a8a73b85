# template-waits-behind-block-searches

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the closing check of the promises
- **Cases:** `a_template_does_not_wait_behind_searches_of_blocks`
- **Tests:** `answers_from_the_disk_leave_threads_for_other_long_ones`

## How it showed

It broke [promise S18](../../tests/outside/promises/PROMISES.md) at be554db, in the profile `reorg` with seed 9515. A relay took 3.9 s over a template that was asked for 1.3 s after a reorganization, and the check allows 3 s. The template matched the pool at the call, so it was chosen at once and written late. About ten batches of 12 searches each were under way there.

It needs no fault and no reorganization. A builder on two cores had six blocks of 20,000 transactions, and 26,000 in its pool. Each client repeated one search for an old spend, which takes 0.1 s alone.

| Clients | A template took |
|--:|--:|
| 0 | 0.01 to 0.03 s |
| 4 | 0.2 s |
| 12 | 3.8 to 4.0 s |
| 32 | 12.1 to 12.4 s |

`getblockcount` and a rescue still took 0.01 s. The bug is not new: 33d1d67 took 4.7 to 4.8 s with 12 clients.

The case waits until its blocks have left memory. Before that a search takes 0.01 s, and 32 clients did not always delay a template for 3 s.

## Cause

This comes from reading the code. Slow answers share four threads (`MAX_WORKERS`), first come, first served. A search (`BlockSearch::run`) holds one while it reads whole blocks. A template goes to the back of that line for its head, and again for each three of its pieces (`PIECES_AHEAD`).

## Fix

Answers that read the disk wait for one of four permits, outside the line for threads, of which there are now eight. So a template, or a large request to decode, finds a thread that no search holds.

## Cost

Up to four more threads. `getblock` still waits behind searches.
