# dead-builders-last-answer-still-counts

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the test of [the fix for dead builders](dead-builder-shows-a-beaten-payment.md)
- **Cases:** none
- **Tests:** `a_dead_builders_last_answer_does_not_decide_which_rival_is_shown`

## How it showed

Two builders held a replacement. One died, and the other lost the replacement and took the first payment again. The relay still showed the replacement.

## Cause

[The view](../full-relays.md) counted each builder's last answer, however old. Both records then had one vote each way, and the later won.

## Fix

An answer counts for the view as long as it counts for a receipt: until its link breaks, or for 12 s after its builder last vouched for it. The sender's round, which visits every parcel about every 3 s, notes which have expired and tells the record. A majority is taken among the builders that are heard, so the survivors can refuse a record by themselves.

## Cost

The view follows a death by up to one round. A relay whose answers have all expired keeps its last view, since it may be the one that is cut off.

## What was tried

Ranking a disputed record behind a held one cures only the form in which the builder died first. Breaking ties by the latest answer was not built: it would flip the view each round while two living builders disagree. Heartbeats alone would take 14 s, and would miss a builder that is heard and cannot be reached.
