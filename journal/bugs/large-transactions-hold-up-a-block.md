# large-transactions-hold-up-a-block

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a trace of the hostile benchmark
- **Cases:** none
- **Tests:** `a_few_hundred_large_transactions_that_a_pool_lacks_come_in_few_round_trips`, `a_slow_block_of_large_transactions_is_seen_to_be_coming_all_the_while`

## How it showed

In a small hostile benchmark, builders took 7 to 11 s to fetch the 400 to 800 transactions that they lacked of one block. A builder that is behind with gossip can get a payment that others have confirmed
only with its block, so such a wait makes payments late.

At full size, up to ten relays of 40 answered -28 during the rush of blocks. In one run that left 1,919 calls unanswered, and in another 40 rescues were late.

## Cause

A request names 128 transactions, and an answer ends at 48 KiB, which was seven of those. The rest were asked for again in the same way. So four requests were open where the window allows 23.

Where thousands were missing, each open request filled a part of another page, so no page was whole until near the end. Only a checked page counts as progress, which was not so at 33d1d67.
After 6 s without one a relay ceased to wait, and when it began again the blocks were too old to [count as a rush](rush-of-blocks-refuses-wallets.md). A trace showed that at eight of the ten.

## Fix

A request names as many transactions as fitted the last answer. So the whole window is used, and pages fill in order.

A first try spread what was missing over the window. That cured the round trips, but not the order.

## Cost

A peer that sends huge transactions makes requests short until another has answered. A page more often comes from several peers, and then a forged one is fetched again with nobody to blame.
The hostile benchmark has not been run with this fix.
