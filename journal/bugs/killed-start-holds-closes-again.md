# killed-start-holds-closes-again

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test that killed an incomplete node during its starts
- **Cases:** none
- **Tests:** `starts_that_end_before_the_witness_is_written_lose_an_incomplete_store_nothing_more`

## How it showed

An incomplete lone node was killed 20 times during its starts. It then held a close that its wallet had armed since the loss.

## Cause

Each start of an incomplete store voids its [runs](../runs-of-a-store.md), and only later writes the witness. After a kill in between, the next start lacked the run that the witness named, and took that for a second loss. This was found by reading, and the test shows it on the file of runs alone.

## Fix

Runs that began after the loss stay in the file, marked so that they count only for the witness.

## Cost

Up to 1,024 more entries in that file, until the store has started complete.
