# part-of-a-waiting-record-is-quoted-too-low

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the check of recorded histories, seed 65003
- **Cases:** none
- **Tests:** `a_part_of_a_waiting_package_has_no_quote`, `the_quote_for_a_lower_rung_pays_for_the_rung_that_waits`

## How it showed

A full relay had a waiting package, which the builders held. A test of its parent alone, or of a ladder's lower rung, got a quote for the going price. A copy that paid the quote was refused. That was so for 12 of 6,638 quotes.

## Cause

A record's own transaction is no rival of it, so [the pool with room](../full-relays.md) was not asked. The dearer copy is a rival, and had to pay for the whole record.

## Fix

That pool is asked too when a refused package is a part of a waiting record. What it holds already has no quote, and a lower rung's quote pays for the rung that waits. No verdict changes.

## Cost

Such a refusal reads the records around it, as a replacement does.
