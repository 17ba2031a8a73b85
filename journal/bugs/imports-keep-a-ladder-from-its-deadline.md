# imports-keep-a-ladder-from-its-deadline

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `imported_records_do_not_keep_a_ladder_from_its_deadline`
- **Tests:** `imports_that_wait_for_their_checks_do_not_keep_a_ladder_from_its_deadline`

## How it showed

A node with 900,000 imported records restarted. A ladder that a counterparty had disturbed got to its top rung 191 s after the block that called for it.

## Cause

Imports that found no room for their signature checks joined the one line of deferred records, which moves at 4,000 a second. A ladder in that line lost its wake-ups, the next block's among them.

## Fix

Records wait for checks apart, best first, and are called when there is room. Every block wakes every ladder that can climb, whatever else it waits for. A ladder within two blocks of its deadline goes ahead of all other records, for its look and for its check, and never joins the long line.

## Cost

A ladder on its top rung gets a look after each block once its deadline is near. Imports are still verified again at each start.
