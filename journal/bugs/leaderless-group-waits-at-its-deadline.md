# leaderless-group-waits-at-its-deadline

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check
- **Cases:** none
- **Tests:** `a_sole_survivor_shows_the_top_rung_as_soon_as_the_deadline_calls_for_it`

## Known issue

A group without a leader shows a ladder's top rung up to 0.5 s after the block that calls for it, unless a gateway sees that the others have stopped. After a start it takes 2 s.

## How it showed

In `group` 92009, all three members gave a status on that block with rung 2 of 4. The top rung came half a second after the block, and no deadline was missed. That is new since 5c6418f6.

## Cause

A block may be the first sign that an outage is over. So a member that has lost its group first listens for the others, which may have ended the ladder.

The wait was left in. Without it, [a returning member pays the top rung of an ended ladder](returning-member-pays-an-ended-ladder.md), and that loses money. A member that hears all the others could skip it, but that was not built, for two reasons found by reading. It does nothing for a sole survivor, which is the test's form and the usual one. And a link that comes back first delivers greetings from before its outage, so hearing everybody is no proof that nothing was missed. That would take a question and its answer, to gain under 0.5 s of two blocks.

## Tried

A gateway now [tells a member that it is missing nothing](../without-a-leader.md), and one that has heard that for a second without a gap skips the wait after a block. That helps where the others' processes have stopped, and not where their machines are silent or no gateway runs. The test has no gateway, and still fails.
