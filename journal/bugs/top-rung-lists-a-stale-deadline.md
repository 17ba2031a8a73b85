# top-rung-lists-a-stale-deadline

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model of a watchtower
- **Cases:** `fired_ladder_on_its_top_rung_lists_its_present_deadline`
- **Tests:** `a_ladder_that_cannot_climb_follows_its_unconfirmed_parent`

## How it showed

A fired ladder had one rung, and its parent stayed in the pool. After six of eight blocks, `listpackages` gave a deadline that was one to three blocks too low.

## Cause

A block woke only the ladders that could climb or were near their deadline. The model of a watchtower excused the rest.

## Fix

A block also wakes the ladders that count from something unconfirmed. The deadline is brought up to date before anything else can end a reconciliation, so that of a withheld ladder moves too. The model no longer has its excuse.

Working it out in the listing would take a read of the disk for each ladder, and leave `getstatus` and the alert stale.

## Cost

One more reconciliation for each block and each such ladder.
