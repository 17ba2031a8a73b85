# dead-builders-last-answer-still-counts

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the test of [the fix for dead builders](dead-builder-shows-a-beaten-payment.md)
- **Cases:** none
- **Tests:** `a_dead_builders_last_answer_does_not_decide_which_rival_is_shown`

## Known issue

If half of the builders go down while they hold a waiting payment, a full relay can go on showing it after the others have gone back to its rival. Go by the receipts.

## How it showed

Two builders held a replacement. One died, and the other lost the replacement and took the first payment again. The relay still showed the replacement.

## Cause

[The view](../full-relays.md) counts each builder's last answer, however old. Both records then have one vote each way, and the later wins.

## What was tried

Ranking a disputed record behind a held one cures only the form in which the builder died first. Breaking ties by the latest answer was not built: it would flip the view each round while two living builders disagree. Answers would have to lapse on a timer.
