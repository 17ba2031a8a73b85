# rescue-waits-behind-a-burst-of-payments

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_rescue_does_not_wait_behind_what_a_reorganization_has_revived`, `a_rescue_does_not_wait_behind_payments_that_gossip_has_delivered_after_all`

## How it showed

In the reorganization of [the hostile benchmark](../runs/cost-of-the-fixes.md), rescues by courier took seconds, while thousands of payments were asked after and offered on the same links.
In the tests a builder reads a message every 5 ms. A rescue that would take 50 ms took 600 ms behind 2,000 revived payments, and had a second link dialled. It took 1,330 ms behind 256 new ones.

## Cause

Nothing overtakes within a link. The window for checks and second offers doubled up to 128, however late their answers came. And new payments that fell back were all offered at once, although gossip had brought two thirds of them by then.

## Fix

That window shrinks while answers take 50 ms longer than on a clear link, so the queue stays at the sender. Behind 32 unanswered new parcels, payments are asked after, sixteen to a message and the best first, and only what is lacking is offered.
The two rescues now take at most 250 and 500 ms, and under half of the new payments are offered.

## Cost

A payment in such a burst takes one or two round trips more. Checks go more slowly to a builder whose answers are uneven. A rescue still waits behind the offers of payments that the builder does lack.
