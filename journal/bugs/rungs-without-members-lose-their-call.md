# rungs-without-members-lose-their-call

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `rungs_that_go_on_alone_are_logged_and_end_with_their_call`, `a_bump_that_is_restored_before_an_abandonment_leaves_nothing_of_the_ladder`

## How it showed

A ladder's parent confirms, and a block takes a coin of its side member. The rungs [go on](conflict-of-a-side-member-ends-the-rungs.md) as a remainder with no members. Abandoning the side member did not end them. By reading, a group's leader would not have adopted them either. No release had this.

## Cause

A remainder and its record found each other by their members alone, since a conflict had never left rungs.

## Fix

They go by the txids of their rungs too.

## Cost

The abandonment of a ladder looks in the index once for each rung.
